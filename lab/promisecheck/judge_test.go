//go:build linux

package main

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// A block takes a second. The sequencer is cut off from block 100 to 300, and the one fallback is in block 250.
func TestACutExcusesOnlyAGuaranteedOrRepeatedConfirmation(t *testing.T) {
	at := func(second time.Duration) Span { return Span{Start: second * time.Second, End: second * time.Second} }
	for _, c := range []struct {
		name     string
		sendings []Tap
		want     bool
	}{
		{"a repeat", []Tap{{Span: at(120)}, {Span: at(330)}}, true},
		{"a guaranteed one", []Tap{{Span: at(330), Guaranteed: true}}, true},
		{"a new one soon after the fallback", []Tap{{Span: at(280)}}, true},
		{"a new one", []Tap{{Span: at(330)}}, false},
		{"the repeat of a new one", []Tap{{Span: at(320)}, {Span: at(330)}}, false},
		{"a repeat long after the cut", []Tap{{Span: at(120)}, {Span: at(370)}}, false},
	} {
		court := &tapCourt{court: &court{
			Record: &Record{Requests: make([]Signed, 1), Cuts: []Span{{Start: 100 * time.Second, End: 300 * time.Second}}},
			params: &protocol.Params{BlockTime: time.Second, Deadline: deadline},
			tips:   timeline[Tip]{compare: Tip.compare},
			tapsOf: map[protocol.Hash][]*Tap{},
			upsets: []protocol.Height{250},
		}}
		for height := range protocol.Height(400) {
			court.tips.add(at(time.Duration(height)).End, at(time.Duration(height)).Start, Tip{Height: height})
		}
		court.tips.seal()
		var last *Tap
		for i := range c.sendings {
			last = &c.sendings[i]
			court.tapsOf[protocol.Hash{}] = append(court.tapsOf[protocol.Hash{}], last)
		}
		if got := court.mayHaveMoved(last, nil); got != c.want {
			t.Errorf("%s is excused: %v, want %v", c.name, got, c.want)
		}
	}
}

func TestAForkExcusesNoAnswerThatFollowsAnEntryWhichItHasNotFixed(t *testing.T) {
	key := usurper.Key()
	genesis := &protocol.Genesis{Owner: key, Keys: []protocol.Key{key}, BaseBalances: []protocol.Amount{0}, Balances: []protocol.Amount{1}}
	l := newLedger(newModel(genesis, new(verdicts)))
	l.queue = []*entry{{height: 60, request: &protocol.Request{Kind: protocol.KindDeposit, To: protocol.Key{1}, Amount: 5}}}
	advance := protocol.Advance(60)
	batches := []*protocol.Batch{{Ops: advance.Append(nil)}}
	afterDeposit := order{ledger: l.clone(), from: 1, to: 1}
	afterDeposit.runOp(&advance)
	for tip, want := range map[protocol.Height]bool{99: false, 100: true} {
		l.header.Height = tip
		if _, possible := afterDeposit.on(outlook(l, batches)); possible != want {
			t.Errorf("on a tip of %d the call is possible: %v, want %v", tip, possible, want)
		}
	}
}

func TestEachFaultBeginsARoundUntilItHasCome(t *testing.T) {
	m, err := parseMix("all")
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 1))
	var came []Fault
	for round := 0; len(m.owed(came)) > 0; round++ {
		for _, kind := range m.draw(random, round, m.owed(came)) {
			if kind.name != "two-disks" { // which stands for one that does nothing
				came = append(came, Fault{Name: kind.name})
			}
		}
	}
	absent := slices.DeleteFunc(namesOf(m.kinds), func(name string) bool { return hasCome(came, name) })
	if !slices.Equal(absent, []string{"two-disks"}) || m.opened["two-disks"] != mostOpenings {
		t.Errorf("%v never came, and the rounds began with %v", absent, m.opened)
	}
}
