package control_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/office/control"
	"github.com/kestrel-transit/kestrel/protocol"
)

// plantedFaults are twelve, each at a real gate of that name. status must give the code, and the words after the name.
var plantedFaults = []struct {
	name, code, words string
	plant             func(*post)
}{
	{"no power", "gate_silent", "(for ", func(p *post) { p.kill() }},
	{"stuck barrier", "barrier_stuck", "", func(p *post) { p.SetBarrierStuck(true) }},
	{"slow clock", "gate_clock_wrong", "(45s slow)", func(p *post) { p.ahead.Store(int64(-45 * time.Second)) }},
	{"starts in 1970", "gate_clock_wrong", " days slow)", func(p *post) {
		p.kill()
		p.ahead.Store(int64(time.Until(time.Unix(0, 0))))
		p.boot()
	}},
	{"no gateway", "gate_offline", "", func(p *post) { p.noOperator.Store(true) }},
	{"journal blocked", "journal_unreported", "", func(p *post) {
		p.noJournal.Store(true)
		p.expect(0, "")
	}},
	{"standing blocked", "standing_stale", "", func(p *post) { p.noStanding.Store(true) }},
	{"garbled scanner", "gate_refusing", "malformed", func(p *post) {
		for rider := range 12 {
			p.show(strings.ToLower(p.w.code(rider, p.w.agency.Fare)))
		}
	}},
	{"another fare", "gate_refusing", "wrong_fare", func(p *post) {
		for rider := range 3 {
			p.show(p.w.code(rider, 1_00))
		}
	}},
	{"nearly full", "gate_near_limit", "(17 of 20)", func(p *post) {
		p.noOperator.Store(true)
		for rider := range 17 {
			p.expect(rider, "")
		}
	}},
	{"old fares", "fares_expiring", "(1 unsettled", func(*post) {}}, // it took one before the chain went on for a day
	{"", "payee_unopened", "is not open", func(p *post) { p.w.unopened.Store(true) }},
}

// The sound gates send signed heartbeats to the real control room, and do nothing else.
func TestStatusNamesTwelveFaultsAmongNineThousandGatesWithinTwoMinutes(t *testing.T) {
	size := 9000
	if testing.Short() {
		size = 90
	}
	var names []string
	for _, fault := range plantedFaults {
		names = append(names, "bus "+fault.name)
	}
	for len(names) < size {
		names = append(names, fmt.Sprint("gate ", len(names)))
	}
	inWorld(t, names, func(w *world) {
		posts := map[string]*post{}
		for _, fault := range plantedFaults {
			posts[fault.name] = w.start("bus "+fault.name, "depot")
		}
		for crowd := range slices.Chunk(names[len(plantedFaults):], size/8) {
			w.inBackground(func(ctx context.Context) { w.beatFor(ctx, crowd) })
		}
		time.Sleep(time.Second)
		posts["old fares"].noOperator.Store(true)
		posts["old fares"].expect(0, "")
		if report := w.status(); report.Health != health.Healthy || report.Gates.States[control.Running] != size {
			t.Fatalf("before any fault: %+v, of %+v", report.Problems, report.Gates)
		}
		w.skipped.Store(uint64(protocol.RideLifetime - 2*gate.LastChance))
		time.Sleep(2 * w.agency.Round())

		planted := time.Now()
		for _, fault := range plantedFaults {
			fault.plant(posts[fault.name])
		}
		named := map[string]bool{}
		for len(named) < len(plantedFaults) && time.Since(planted) < 2*time.Minute {
			time.Sleep(5 * time.Second)
			report := w.status()
			for _, fault := range plantedFaults {
				if !named[fault.name] && slices.ContainsFunc(report.Findings, func(f health.Finding) bool { return isNamed(f, fault.code, fault.name, fault.words) }) {
					named[fault.name] = true
					t.Logf("%s %s is named after %v", fault.code, fault.name, time.Since(planted))
				}
			}
			if problems := strings.Join(report.Problems, "\n"); strings.Contains(problems, ": gate ") || strings.Contains(problems, ", gate ") {
				t.Fatalf("a sound gate is blamed: %s", problems)
			}
		}
		if len(named) < len(plantedFaults) {
			t.Errorf("only %v are named, by %q", named, w.status().Problems)
		}
	})
}

func isNamed(finding health.Finding, code, name, words string) bool {
	_, after, hasName := strings.Cut(finding.Problem, name)
	after, _, _ = strings.Cut(after, ", bus ")
	return finding.Code == code && hasName && strings.Contains(after, words)
}

func (w *world) beatFor(ctx context.Context, names []string) {
	for beat := uint64(1); ; beat++ {
		for _, name := range names {
			heartbeat := gate.Heartbeat{Run: 1, Beat: beat, ClockMs: time.Now().UnixMilli(), Serial: w.agency.Serial, Total: gate.Tally{Opened: beat}}
			must(w.room.Load().Heartbeat(ctx, heartbeat.Sign(w.agency.Chain, w.keys[name])))
		}
		if !await.Sleep(ctx, w.agency.HeartbeatInterval()) {
			return
		}
	}
}
