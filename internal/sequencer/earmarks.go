package sequencer

import (
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A fallback may run a queued request ahead of any batch that is not yet fixed. So money that
// such a request will take is earmarked, and no tap is confirmed on it (journal/decisions/412).

// maxDebits bounds the book, to some 50 MB. A request that finds it full earmarks nothing.
const maxDebits = 1 << 18

// debit is a forced request or an exit that some fork has queued, and that the machine has yet to reach.
type debit struct {
	sender protocol.Key
	amount protocol.Amount // or protocol.Everything
	height protocol.Height
}

// earmark is the sum of a sender's debits.
type earmark struct {
	amount     protocol.Amount
	everything int // how many take all that she has, or more than amount can count
}

func (e earmark) plus(amount protocol.Amount) earmark {
	if sum, fits := e.amount.Plus(amount); fits && amount != protocol.Everything {
		e.amount = sum
	} else {
		e.everything++
	}
	return e
}

// minus takes back an amount that was added.
func (e earmark) minus(amount protocol.Amount) earmark {
	if amount == protocol.Everything {
		e.everything--
	} else {
		e.amount -= min(amount, e.amount)
	}
	return e
}

// leaves returns what the debits are sure to leave of a balance.
func (e earmark) leaves(balance protocol.Amount) protocol.Amount {
	if e.everything > 0 {
		return 0
	}
	return balance - min(balance, e.amount)
}

type earmarks struct {
	mu sync.Mutex
	// Only the goroutine that reads the queue changes these two.
	debits   map[ordering.Tag]debit
	bySender map[protocol.Key]earmark
	// proposed is what those senders spend in taps that have no answer yet.
	proposed map[protocol.Key]protocol.Amount
}

func (e *earmarks) add(entry *protocol.Entry, tag ordering.Tag) {
	request := &entry.Request
	if request.Kind == protocol.KindPay && request.Amount == 0 { // it will fail
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	earlier, known := e.debits[tag]
	if !known {
		if len(e.debits) >= maxDebits {
			return
		}
		e.bySender[request.From] = e.bySender[request.From].plus(request.Amount)
	}
	e.debits[tag] = debit{sender: request.From, amount: request.Amount, height: max(earlier.height, entry.Height)}
}

// forgetThrough makes new maps, so that no tap waits for the sweep.
func (e *earmarks) forgetThrough(clock protocol.Height) {
	debits := map[ordering.Tag]debit{}
	bySender := map[protocol.Key]earmark{}
	for tag, d := range e.debits {
		if d.height > clock {
			debits[tag] = d
			bySender[d.sender] = bySender[d.sender].plus(d.amount)
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.debits = debits
	e.bySender = bySender
}

// concerns reports whether any of the taps' senders has a debit.
func (e *earmarks) concerns(taps []ordering.Tap) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	for i := 0; i < len(taps) && len(e.bySender) > 0; i++ {
		if _, found := e.bySender[taps[i].Request.From]; found {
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
		earmarked, found := e.bySender[request.From]
		if !found || !s.mayPutOff(taps[place].Purpose) {
			continue
		}
		balance, succeeds := s.machine.BalanceFor(request)
		if !succeeds {
			continue
		}
		if _, queued := e.debits[ordering.TagOf(request.ID(s.Genesis.Chain))]; queued {
			earmarked = earmarked.minus(request.Amount)
		}
		needed := max(request.Amount, 1) // a burn of everything takes what is left
		if free := earmarked.leaves(balance); free < needed || free-needed < e.proposed[request.From] {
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
