package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/office/control"
	"github.com/kestrel-transit/kestrel/protocol"
)

func BenchmarkAHundredThousandGates(b *testing.B) {
	const size = 100_000
	agency := &gate.Agency{BlockTimeMs: 2000, Fare: 2_75, Limits: gate.DefaultLimits}
	enrolled := map[protocol.Key]string{}
	var beats [][]byte
	for number := range size {
		key := signer('g', number)
		enrolled[key.Key()] = fmt.Sprint("gate ", number)
		beat := gate.Heartbeat{Run: 1, Beat: 1, ClockMs: time.Now().UnixMilli(), Place: fmt.Sprint("stop ", number/10), Unsettled: number % 7}
		beat.Total.Add(protocol.InsufficientFunds, 3)
		beats = append(beats, beat.Sign(agency.Chain, key))
	}
	room := must(control.Open(control.Config{
		Dir: new(disktest.Disk), Store: new(store), Key: agencyKey, Agency: func() *gate.Agency { return agency },
		Gates: func() map[protocol.Key]string { return enrolled }, Height: func() protocol.Height { return 1 },
	}))
	b.Run("a heartbeat of each", func(b *testing.B) {
		for b.Loop() {
			for _, beat := range beats {
				must(room.Heartbeat(b.Context(), beat))
			}
		}
	})
	b.Run("the page's board", func(b *testing.B) {
		for b.Loop() {
			room.Board(nil, "")
		}
	})
}
