package ordering_test

import (
	"errors"
	"io"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/raft/wal"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// startLate is a Storage.Start whose jobs end only when they are waited for, or have been asked after a few times.
func startLate(job func() any) func(bool) any {
	var outcome any
	asked := 0
	return func(wait bool) any {
		asked++
		if outcome == nil && (wait || asked > 2) {
			outcome = job()
		}
		return outcome
	}
}

// P7 and P8. The twin keeps its batches and passages in Raft's store, whose disk fails and loses power at any write.
func TestATwinOnADiskThatLosesPowerGivesTheSameAnswers(t *testing.T) {
	for seed := range uint64(6) {
		h := newHistory(t, seed)
		h.onDisk = true
		files := &disktest.Disk{}
		var store *wal.Store
		restart := func() {
			files = files.AfterPowerCut(h.Rand)
			opened, found, err := wal.Open(files, "group", 1, 4<<10)
			h.check(err)
			store = opened
			h.twin = h.newMachine()
			h.twin.UseStorage(ordering.Storage{Keep: store.Keep, Start: startLate})
			if found.Snapshot.Index > 0 {
				h.check(store.ReadSnapshot(found.Snapshot.Index, h.twin.Restore))
			}
			for _, entry := range h.log[found.Snapshot.Index:] {
				h.twin.Apply(entry)
			}
			h.compare(nil, nil)
		}
		restart()
		for range 30 {
			for range 1 + h.IntN(12) {
				h.apply(h.nextEntry())
			}
			snapshot := wire.Snapshot{Position: wire.Position{Term: 1, Index: uint64(len(h.log))}, Membership: wire.Membership{Members: []wire.Member{{ID: 1}}}}
			write := h.twin.Snapshot()
			for range h.IntN(6) {
				h.apply(h.nextEntry())
			}
			left := h.IntN(40)
			files.Fault = func() error {
				left--
				if left < 0 {
					return io.ErrShortWrite
				}
				return nil
			}
			failed := store.WriteBlobs() != nil || store.SaveSnapshot(snapshot, write) != nil || store.Prune(0, snapshot.Index) != nil
			files.Fault = nil
			if failed {
				restart()
			}
		}
	}
}

// A replica whose disk cannot give back what it has stored must not answer as if it had never had it.
func TestAFailedReadStopsTheMachineBeforeItAnswersWrongly(t *testing.T) {
	stopped := 0
	for seed := range uint64(30) {
		h := newHistory(t, 6*seed+5) // which has an owner, and files its passages after every few
		reads := int(seed)
		h.twin.UseStorage(ordering.Storage{Start: startLate, Keep: func(data []byte) blob.Blob { return failing{blob.InMemory(data), &reads} }})
		for reads >= 0 && len(h.log) < 400 {
			entry := h.taps(h.live.View().Clock)
			switch view := h.live.View(); {
			case view.Rebasing:
				entry = h.plan(&ordering.Rerun{Limit: 5})
			case h.IntN(20) == 0:
				entry = h.plan(&ordering.Rewind{Keep: h.held(&view)})
			case h.IntN(2) == 0:
				entry = h.plan(h.step(&view))
			}
			h.log = append(h.log, entry)
			want := h.live.Apply(entry)
			h.noteBatches()
			got := h.twin.Apply(entry)
			if err, _ := got.(error); !errors.Is(err, wal.ErrCorrupt) || protocol.CodeOf(err) != protocol.OutcomeUnknown {
				h.compare(want, got)
			}
		}
		if reads < 0 {
			stopped++
			if err := h.twin.Snapshot()(io.Discard); !errors.Is(err, wal.ErrCorrupt) {
				t.Fatalf("seed %d: a snapshot afterwards gives %v", seed, err)
			}
		}
	}
	if stopped < 20 {
		t.Fatalf("only %d histories came to their failure", stopped)
	}
}

// failing fails one read, after so many.
type failing struct {
	blob.Blob
	reads *int
}

func (f failing) Read(from, to int) ([]byte, error) {
	*f.reads--
	if *f.reads == -1 {
		return nil, wal.ErrCorrupt
	}
	return f.Blob.Read(from, to)
}

// P11. However many are admitted after it, the attempt that paid is confirmed, or a gateway is told how to find it in its batch.
func TestTheAttemptThatPaidIsNeverSimplySpentWhileItsTicketLives(t *testing.T) {
	const count = 40
	genesis := scenario.Genesis(scenario.Crowd(2))
	for _, raiseAt := range []int{0, 5, count - 1} {
		m := steer(t, genesis)
		m.Shrink()
		admit := func(i int, attempt uint64, now protocol.Height) ordering.Verdict {
			request := protocol.Request{
				Kind: protocol.KindPay, From: genesis.Keys[0], To: genesis.Keys[1],
				Amount: 1, Nonce: protocol.Nonce(i), Expiry: protocol.Height(i) + protocol.MaxTapLifetime,
			}
			taps := []ordering.Tap{{Request: request, Attempt: attempt, Purpose: ordering.Admit}}
			return m.Apply(ordering.Order(taps, now)).(ordering.Verdicts).Each[0]
		}
		for i := range count {
			if i == raiseAt {
				m.Apply(ordering.RaiseLevel(level.Newest))
			}
			admit(i, 1, protocol.Height(i))
		}
		m.must(&ordering.Step{Seal: true})
		var posted []protocol.EncryptedAttempt
		for _, op := range load(t, m.View().Unfinalized...)[0].Batch.Ops.All() {
			posted = append(posted, op.Attempt)
		}
		m.must(&ordering.Step{Header: protocol.Header{Settled: protocol.Commitment{Batch: m.Head(), Clock: 1}}})
		lookups := 0
		for i := range 2 * count { // the second time, a refusal may be on record
			own := admit(i/2, 1, count)
			other := admit(i/2, 2, count)
			if own.Failure == protocol.Spent && own.ConfirmIfPostedWith == posted[i/2] {
				lookups++
			} else if own != (ordering.Verdict{Position: protocol.Position(i / 2)}) {
				t.Fatalf("the attempt that paid payment %d gets %+v", i/2, own)
			}
			if other.Failure != protocol.Spent || other.ConfirmIfPostedWith == posted[i/2] {
				t.Fatalf("another attempt at payment %d gets %+v", i/2, other)
			}
			if raiseAt == 0 && own.Failure == "" && other.ConfirmIfPostedWith != 0 {
				t.Fatalf("a follower is asked about payment %d, which is newer than all that are forgotten", i/2)
			}
		}
		if late := admit(0, 1, protocol.MaxTapLifetime+1); late.Failure != "" && late.ConfirmIfPostedWith != posted[0] {
			t.Fatalf("a ticket that has just expired gets %+v", late)
		}
		expired := admit(0, 1, 2*protocol.MaxTapLifetime+1)
		if m.Level() != level.Newest || lookups < count || expired != (ordering.Verdict{Failure: protocol.Spent}) {
			t.Fatalf("%d were looked up, and an expired ticket gets %+v", lookups, expired)
		}
	}
}
