package control_test

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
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
	var keys []protocol.Signer
	revoked := revocationsOf(fullStore())
	for number := range size {
		key := signer('g', number)
		keys = append(keys, key)
		enrolled[key.Key()] = fmt.Sprint("gate ", number)
		beat := gate.Heartbeat{Run: 1, Beat: 1, ClockMs: time.Now().UnixMilli(), Place: fmt.Sprint("stop ", number/10), Unsettled: number % 7, Revocations: revoked.Digests()}
		beat.Total.Add(protocol.InsufficientFunds, 3)
		beats = append(beats, beat.Sign(agency.Chain, key))
	}
	room := must(control.Open(control.Config{
		Dir: new(disktest.Disk), Store: fullStore(), Key: agencyKey, Agency: func() *gate.Agency { return agency },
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
	b.Run("a revocation", func(b *testing.B) {
		for b.Loop() {
			timeRevocation(b, room, agency, keys, revoked)
		}
	})
}

func revocationsOf(s *store) gate.Revocations {
	var commanded control.Commanded
	must(0, json.Unmarshal(s.commands, &commanded))
	return gate.RevocationsOf(slices.Collect(maps.Keys(commanded.Phones)), nil)
}

// timeRevocation has each gate call over TLS when its next heartbeat is due, in real time. They share connections, since a process may not open one for each.
func timeRevocation(b *testing.B, room *control.Room, agency *gate.Agency, keys []protocol.Signer, had gate.Revocations) {
	const connections = 2_000
	mux := http.NewServeMux()
	room.Mount(mux, func(*http.Request) error { return protocol.Forbidden })
	server := httptest.NewTLSServer(mux)
	defer server.Close()
	served := *agency
	served.Office = server.URL
	served.Authority = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	lines := make(chan gate.Monitor, connections)
	for range connections {
		lines <- gate.NewOfficeClient(func() *gate.Agency { return &served }).(gate.Monitor)
	}

	thief := signer('r', 0).Key()
	began := time.Now()
	must(room.Obey(b.Context(), control.Command{Action: control.RevokePhone, Target: thief.String()}, "ann"))
	b.ReportMetric(time.Since(began).Seconds(), "s/command")
	reached := make([]time.Duration, len(keys))
	var replied atomic.Int64
	var gates sync.WaitGroup
	for number, key := range keys {
		gates.Go(func() {
			interval := agency.HeartbeatInterval()
			due := -rand.N(100 * interval) // so that the command finds it at any point of its turns
			for known := had; !known.Revokes(thief); {
				for due < time.Since(began) {
					due += interval/2 + rand.N(interval)
				}
				time.Sleep(due - time.Since(began))
				beat := gate.Heartbeat{Run: 2, Beat: uint64(due), ClockMs: time.Now().UnixMilli(), Revocations: known.Digests()}
				signed := beat.Sign(agency.Chain, key)
				ctx, cancel := context.WithTimeout(b.Context(), 10*time.Second) // as a gate's
				line := <-lines
				answer, err := line.Heartbeat(ctx, signed)
				lines <- line
				cancel()
				if err == nil {
					replied.Add(int64(len(answer)))
					known = known.With(must(gate.ParseReply(agencyKey.Key(), signed, answer)).Revoked)
				}
			}
			reached[number] = time.Since(began)
		})
	}
	gates.Wait()
	slices.Sort(reached)
	b.ReportMetric(reached[len(reached)*99/100].Seconds(), "s/99%")
	b.ReportMetric(reached[len(reached)-1].Seconds(), "s/all")
	b.ReportMetric(float64(replied.Load())/float64(len(keys)), "B/gate")
}
