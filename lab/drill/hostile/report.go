package hostile

import (
	"cmp"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Report is what a run found.
type Report struct {
	Violations []string // empty if every attack happened and was stopped, and the books are right
	Accounts   int
	Attacks    []*Attack
	Acts       []Act
	Exits      []Exit
	FullBlocks int          // those that held all the bad signatures that they could
	Base       devnet.Usage // of the base nodes

	began time.Time
}

// Attack is one trick, tried once or many times.
type Attack struct {
	By, Name string
	Want     protocol.Code // empty if it must succeed, and yet do no harm
	Tries    int
	Stopped  int // tries that ended in Want
}

// Act is a part of the run.
type Act struct {
	Name  string
	Began time.Duration
	Gaps  []Gap // of the blocks that were mined in it at their own pace
}

// Gap is when a block was seen, and how long after the one before.
type Gap struct{ At, Length time.Duration }

// Exit is the course of an exit, in heights.
type Exit struct {
	Who                                        string
	Amount                                     protocol.Amount
	Sent, Queued, Deadline, Processed, Claimed protocol.Height
	By                                         protocol.Kind // of the batch that processed it
}

// operator and outsider each enter an attack in the report.
func (h *attackRun) operator(name string, want protocol.Code) *Attack {
	return h.list(&Attack{By: "operator", Name: name, Want: want})
}

func (h *attackRun) outsider(name string, want protocol.Code) *Attack {
	return h.list(&Attack{By: "stranger", Name: name, Want: want})
}

func (h *attackRun) list(attack *Attack) *Attack {
	h.report.Attacks = append(h.report.Attacks, attack)
	return attack
}

// honest stands for something that is no attack, and must succeed.
func honest(name string) *Attack { return &Attack{Name: name} }

// judge holds one outcome against what the attack must come to.
func (h *attackRun) judge(attack *Attack, got protocol.Code) {
	if got != attack.Want {
		h.fail("%s: the outcome is %s, and must be %s", attack.Name, cmp.Or(got, "success"), cmp.Or(attack.Want, "success"))
		return
	}
	attack.Stopped++
}

func (r *Report) conclude(failures []error) {
	r.Violations = []string{}
	for _, err := range failures {
		if err != nil {
			r.Violations = append(r.Violations, err.Error())
		}
	}
	complete := len(r.Violations) == 0
	for _, attack := range r.Attacks {
		if complete && (attack.Tries == 0 || attack.Stopped != attack.Tries) {
			r.Violations = append(r.Violations, fmt.Sprintf("%s: %d of %d tries have an outcome", attack.Name, attack.Stopped, attack.Tries))
		}
	}
}
