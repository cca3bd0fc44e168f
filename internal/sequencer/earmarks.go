package sequencer

import (
	"math"
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A fallback may run a queued request ahead of any batch that is not yet fixed. So money that
// such a request will take is earmarked, and no tap is confirmed on it (journal/decisions/412).

const (
	// maxWaiting bounds the book, to some 80 MB. An entry that finds it full earmarks nothing.
	maxWaiting = 1 << 18
	// maxListedDebits bounds the work for one tap.
	maxListedDebits = 64
	// allMoney is more than any balance.
	allMoney protocol.Amount = math.MaxUint64
)

// waitingEntry is one that some fork has queued, and that the machine has yet to reach.
type waitingEntry struct {
	kind     protocol.Kind
	from, to protocol.Key
	amount   protocol.Amount
	height   protocol.Height
	tag      ordering.Tag
}

type debit struct {
	tag    ordering.Tag
	amount protocol.Amount // allMoney if it takes whatever she has
}

// earmark is what the waiting entries ask of one account, and may bring it.
type earmark struct {
	debits   []debit
	unlisted protocol.Amount // the sum of those for which the list had no room
	credits  protocol.Amount
}

func cappedSum(a, b protocol.Amount) protocol.Amount { return a + min(b, allMoney-a) }

// leaves returns what all debits but one are sure to leave of a balance. One that she cannot cover takes nothing.
func (e earmark) leaves(balance protocol.Amount, except ordering.Tag) protocol.Amount {
	taken := e.unlisted
	for _, d := range e.debits {
		if d.tag != except && (d.amount == allMoney || d.amount <= cappedSum(balance, e.credits)) {
			taken = cappedSum(taken, d.amount)
		}
	}
	return balance - min(balance, taken)
}

type earmarksByKey map[protocol.Key]earmark

func (all earmarksByKey) add(entry *waitingEntry) {
	amount := entry.amount
	if entry.kind == protocol.KindDeposit || entry.kind == protocol.KindPay {
		payee := all[entry.to]
		payee.credits = cappedSum(payee.credits, amount)
		all[entry.to] = payee
	} else if amount == protocol.Everything {
		amount = allMoney
	}
	if entry.kind == protocol.KindDeposit {
		return
	}
	sender := all[entry.from]
	if len(sender.debits) < maxListedDebits {
		sender.debits = append(sender.debits, debit{tag: entry.tag, amount: amount})
	} else {
		sender.unlisted = cappedSum(sender.unlisted, amount)
	}
	all[entry.from] = sender
}

type earmarks struct {
	waiting map[ordering.Tag]waitingEntry // only the goroutine that reads the queue uses it

	mu    sync.Mutex
	byKey earmarksByKey
	// proposed is what senders with debits spend in taps that have no answer yet.
	proposed map[protocol.Key]protocol.Amount
}

func (e *earmarks) add(entry *protocol.Entry, tag ordering.Tag) {
	earlier, known := e.waiting[tag]
	if !known && len(e.waiting) >= maxWaiting {
		return
	}
	r := &entry.Request
	waiting := waitingEntry{kind: r.Kind, from: r.From, to: r.To, amount: r.Amount, height: max(earlier.height, entry.Height), tag: tag}
	e.waiting[tag] = waiting
	if !known {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.byKey.add(&waiting)
	}
}

// forgetThrough makes new maps, so that no tap waits for the sweep.
func (e *earmarks) forgetThrough(clock protocol.Height) {
	waiting := map[ordering.Tag]waitingEntry{}
	byKey := earmarksByKey{}
	for tag, entry := range e.waiting {
		if entry.height > clock {
			waiting[tag] = entry
			byKey.add(&entry)
		}
	}
	e.waiting = waiting
	e.mu.Lock()
	defer e.mu.Unlock()
	e.byKey = byKey
}

// concerns reports whether any of the taps' senders has a debit.
func (e *earmarks) concerns(taps []ordering.Tap) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	for i := 0; i < len(taps) && len(e.byKey) > 0; i++ {
		if len(e.byKey[taps[i].Request.From].debits) > 0 {
			return true
		}
	}
	return false
}

// release takes what a group of taps was counted as spending, once it has its answer.
func (e *earmarks) release(spent map[protocol.Key]protocol.Amount) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for sender, amount := range spent {
		e.proposed[sender] -= amount
		if e.proposed[sender] == 0 {
			delete(e.proposed, sender)
		}
	}
}

// findEarmarked returns the places of the taps that would spend earmarked money, and what
// their senders' other taps spend, which must be released. A repeat or an overdraft spends nothing.
func (s *sequencer) findEarmarked(taps []ordering.Tap) (places []int, spent map[protocol.Key]protocol.Amount) {
	e := &s.earmarks
	s.mu.Lock()
	defer s.mu.Unlock()
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.proposed == nil {
		e.proposed = map[protocol.Key]protocol.Amount{}
	}
	spent = map[protocol.Key]protocol.Amount{}
	for place := range taps {
		request := &taps[place].Request
		earmarked := e.byKey[request.From]
		if len(earmarked.debits) == 0 || !s.mayPutOff(taps[place].Purpose) {
			continue
		}
		balance, succeeds := s.machine.BalanceFor(request)
		if !succeeds {
			continue
		}
		free := earmarked.leaves(balance, ordering.TagOf(request.ID(s.Genesis.Chain)))
		needed := max(request.Amount, 1) // a burn of everything takes what is left
		if free < needed || free-needed < e.proposed[request.From] {
			places = append(places, place)
			continue
		}
		e.proposed[request.From] += needed
		spent[request.From] += needed
	}
	return places, spent
}

// orderUnlessEarmarked is the Order of a leader that has no reason to pause.
func (s *sequencer) orderUnlessEarmarked(taps []ordering.Tap, done func(ordering.Verdicts, error)) {
	if !s.earmarks.concerns(taps) || s.whyOutOfDate() != nil || s.unlessOverruled(protocol.Busy) == nil {
		s.propose(taps, done)
		return
	}
	places, spent := s.findEarmarked(taps)
	mustWait := func(place int) bool {
		_, found := slices.BinarySearch(places, place)
		return found
	}
	Order(s.propose).Except(mustWait, protocol.Busy, taps, func(verdicts ordering.Verdicts, err error) {
		s.earmarks.release(spent)
		done(verdicts, err)
	})
}
