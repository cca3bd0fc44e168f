package audit

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The rows of the story of admits.
const (
	fare         = iota // its rider can always pay
	riskyFare           // its rider also tries to spend more than she has
	tooDear             // that other payment, which is declined
	loneFare            // no other row has its bytes
	rival               // shows fare at another gate at the same time
	riskyRival          // the same for riskyFare
	collected           // resends fare at the same time
	soonAfter           // shows fare after its answer and before its batch
	tooDearAgain        // shows tooDear again
	copied              // shows fare once it is in a block, and is answered once that is final
)

const (
	tappedUs = 10 * blockUs
	finalUs  = int64(postedAt+protocol.FinalityDepth) * blockUs
)

func newAdmitStory(t *testing.T) *story {
	w := &workload.Workload{
		Spec: workload.Spec{Accounts: 3, Balance: 100, BlockMs: 1000, Deadline: protocol.MinDeadline},
		Rows: []workload.Row{
			fare:         {AtUs: tappedUs, Kind: workload.Admit, From: 0, To: 2, Amount: 10},
			riskyFare:    {AtUs: tappedUs, Kind: workload.Admit, From: 1, To: 2, Amount: 10},
			tooDear:      {AtUs: tappedUs, Kind: workload.Admit, From: 1, To: 2, Amount: 900},
			loneFare:     {AtUs: tappedUs, Kind: workload.Admit, From: 0, To: 2, Amount: 10},
			rival:        {AtUs: tappedUs, Kind: workload.Readmit, From: fare},
			riskyRival:   {AtUs: tappedUs, Kind: workload.Readmit, From: riskyFare},
			collected:    {AtUs: tappedUs, Kind: workload.Resend, From: fare},
			soonAfter:    {AtUs: 2 * tappedUs, Kind: workload.Readmit, From: fare},
			tooDearAgain: {AtUs: 2 * tappedUs, Kind: workload.Readmit, From: tooDear},
			copied:       {AtUs: (postedAt + 1) * blockUs, Kind: workload.Readmit, From: fare},
		},
	}
	s := &story{
		T:             t,
		History:       newHistory(t, w, protocol.DefaultSpace),
		circumstances: Circumstances{Clock: storyClock},
	}
	s.mine(lastHeight, func(tip *protocol.Header, _ *settlement.Engine) []*protocol.Tx {
		switch height := tip.Height + 1; {
		case height == postedAt:
			return []*protocol.Tx{s.batch(tip, 1, fare, riskyFare, loneFare)}
		case height > postedAt && height%20 == 1:
			return []*protocol.Tx{s.batch(tip, height-protocol.FinalityDepth)}
		}
		return nil
	})
	s.tell(fare, nil)
	s.tell(riskyFare, nil)
	s.tell(tooDear, protocol.InsufficientFunds)
	s.tell(loneFare, nil)
	s.tell(rival, protocol.AlreadyUsed)
	s.tell(riskyRival, protocol.AlreadyUsed)
	s.tell(collected, nil)
	s.tell(soonAfter, protocol.AlreadyUsed)
	s.tell(tooDearAgain, protocol.InsufficientFunds)
	s.Record(copied, finalUs, 0, protocol.Spent)
	return s
}

// tell answers a row a microsecond after it was sent, with its final position if it is confirmed.
func (s *story) tell(row int, err error) {
	positions := map[int]protocol.Position{fare: 0, riskyFare: 1, loneFare: 2}
	s.Answers[row] = Answer{}
	s.Record(row, s.Rows[row].AtUs+1, positions[s.Original(row)], err)
}

// overtake has a fallback land on some fork.
func (s *story) overtake() {
	s.sideFork(200, func(b *protocol.Block) { b.Txs = append(b.Txs, protocol.NewFallback(s.Genesis.Chain, 1)) })
}

func (s *story) loseDisks(atUs int64) {
	s.circumstances.DisksFirstLostUs = atUs
	s.circumstances.DisksLostUs = atUs + blockUs
}

// forgetWhoExecuted leaves no confirmation of the fare, as if each had gone astray.
func (s *story) forgetWhoExecuted() {
	s.tell(fare, protocol.OutcomeUnknown)
	s.tell(collected, protocol.OutcomeUnknown)
}

func TestAdmitsThatKeepThePromise(t *testing.T) {
	for name, change := range map[string]func(*story){
		"the original wins": func(*story) {},
		"the readmit wins": func(s *story) {
			s.tell(fare, protocol.AlreadyUsed)
			s.tell(rival, nil)
		},
		"the resend wins":                         func(s *story) { s.tell(fare, protocol.AlreadyUsed) },
		"the resend is answered first":            func(s *story) { s.Answers[fare].AtUs++ },
		"the winner never hears":                  (*story).forgetWhoExecuted,
		"a retry comes once the payment is final": func(s *story) { s.Record(loneFare, finalUs, 0, protocol.Spent) },
		"the first passage is lost with the disks": func(s *story) {
			s.loseDisks(tappedUs + blockUs)
			s.tell(soonAfter, nil)
		},
		"the attempt is lost with the disks": func(s *story) {
			s.loseDisks(tappedUs)
			s.tell(loneFare, protocol.AlreadyUsed)
		},
		"a fallback may have dropped a rival that never heard": func(s *story) {
			s.overtake()
			s.tell(tooDearAgain, protocol.AlreadyUsed)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newAdmitStory(t)
			change(s)
			auditor, _ := s.audit()
			if found := auditor.Violations(); len(found) > 0 {
				t.Errorf("the audit found %q", found)
			}
		})
	}
}

func TestAdmitsThatBreakThePromise(t *testing.T) {
	for name, c := range map[string]struct {
		want   string // the promise, and some words of the violation
		doctor func(*story)
	}{
		"two gates at once":      {"P11 both opened a gate", func(s *story) { s.tell(rival, nil) }},
		"one gate after another": {"P11 both opened a gate", func(s *story) { s.tell(soonAfter, nil) }},
		"a declined admit is judged afresh": {"P12 its bytes paid their payee", func(s *story) {
			s.tell(riskyFare, protocol.InsufficientFunds)
			s.tell(riskyRival, nil)
		}},
		"two readmits": {"P11 both opened a gate", func(s *story) {
			s.tell(fare, protocol.AlreadyUsed)
			s.tell(rival, nil)
			s.tell(soonAfter, nil)
		}},
		"a fallback that cannot have dropped it": {"P11 both opened a gate", func(s *story) {
			s.overtake()
			s.tell(soonAfter, nil)
		}},
		"a fallback that may have dropped it": {"P11 both opened a gate", func(s *story) {
			s.overtake()
			s.tell(riskyRival, nil)
		}},
		"disks lost once its block is fixed": {"P11 both opened a gate", func(s *story) {
			s.loseDisks(finalUs - 2*blockUs)
			s.Answers[soonAfter] = Answer{}
			s.Record(soonAfter, finalUs, 0, nil)
		}},
		"disks lost before both": {"P11 both opened a gate", func(s *story) {
			s.loseDisks(1)
			s.tell(soonAfter, nil)
		}},
		"disks lost after both": {"P11 both opened a gate", func(s *story) {
			s.loseDisks(3 * tappedUs)
			s.tell(soonAfter, nil)
		}},
		"a fare copied from a block": {"P11 already in a block", func(s *story) {
			s.forgetWhoExecuted()
			s.tell(copied, nil)
		}},
		"a fare that was collected": {"P11 had already collected", func(s *story) {
			s.tell(fare, protocol.AlreadyUsed)
			s.tell(rival, protocol.AlreadyUsed)
			s.tell(soonAfter, nil)
		}},
		"a retry is taken for a rival": {"P11 no row can have used", func(s *story) { s.tell(loneFare, protocol.AlreadyUsed) }},
		"spent before it is final":     {"P11 no row can have used", func(s *story) { s.Record(loneFare, finalUs-blockUs, 0, protocol.Spent) }},
		"a retry is taken for a rival before disks are lost": {"P11 no row can have used", func(s *story) {
			s.tell(loneFare, protocol.AlreadyUsed)
			s.loseDisks(2 * tappedUs)
		}},
		"after a fallback, each rival is told that the other used it": {"P11 no row can have used", func(s *story) {
			s.overtake()
			s.tell(tooDear, protocol.AlreadyUsed)
			s.tell(tooDearAgain, protocol.AlreadyUsed)
		}},
		"both rivals lose":                          {"P11 no row can have used", func(s *story) { s.tell(riskyFare, protocol.AlreadyUsed) }},
		"used, and never paid":                      {"P11 never took effect", func(s *story) { s.tell(tooDearAgain, protocol.AlreadyUsed) }},
		"spent, and never paid":                     {"P11 never took effect", func(s *story) { s.tell(tooDearAgain, protocol.Spent) }},
		"a resend is taken for an admit":            {"P8 cannot be true", func(s *story) { s.tell(collected, protocol.AlreadyUsed) }},
		"a used fare is declined for want of money": {"P7 the confirmed row", func(s *story) { s.tell(soonAfter, protocol.InsufficientFunds) }},
		"a readmit opens a gate, and is not paid":   {"P7 not reported as dropped", func(s *story) { s.tell(tooDearAgain, nil) }},
		"a late readmit does not excuse a charge": {"P8 and took effect", func(s *story) {
			s.tell(fare, protocol.Busy)
			s.tell(collected, protocol.Busy)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newAdmitStory(t)
			c.doctor(s)
			s.mustViolate(c.want)
		})
	}
}

func TestOnlyAFareThatWasShownTwiceIsAtFaultForBeingUsed(t *testing.T) {
	s := newAdmitStory(t)
	s.tell(fare, protocol.AlreadyUsed)
	s.tell(loneFare, protocol.Spent)
	if !s.Judged(fare) || s.Judged(loneFare) {
		t.Errorf("judged: the fare with a rival %v, and the one without %v", s.Judged(fare), s.Judged(loneFare))
	}
}
