package lockout

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/wallet/exit"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// Each victim has signed two fares. The operator posts the first at once, and
	// keeps the second back until her exit is on its way.
	faresEach                 = 2
	fare      protocol.Amount = 275
	// Owed is all the money that a victim has.
	Owed = riderBalance - faresEach*fare

	// One victim in hauntedOneIn once signed an exit and thought better of it, and the
	// operator has a copy. It is as good as a new one, so giving it to all would hide
	// an exit tool that did nothing.
	hauntedOneIn = 4
	// commandLineVictims run `kestrel exit` itself. The others call what it calls.
	commandLineVictims = 2
	// arrivalBlocks spreads the victims' first calls, and their handshakes.
	arrivalBlocks = 2
)

// victims are the riders who leave.
type victims struct {
	w *world
	// fares holds each victim's first, and then each victim's second.
	fares    []protocol.Op
	forced   [][]byte // the same, for the base chain, which must refuse them
	oldExits [][]byte
	leaving  atomic.Bool

	running sync.WaitGroup
	done    atomic.Int64
	// These are by victim. Each is written by her goroutine, and read once all have ended.
	started []protocol.Height
	errs    []error
}

func (w *world) newVictims() *victims {
	people := w.people
	v := &victims{
		w:       w,
		fares:   make([]protocol.Op, faresEach*people.victims),
		forced:  make([][]byte, faresEach*people.victims),
		started: make([]protocol.Height, people.victims),
		errs:    make([]error, people.victims),
	}
	w.cores.Chunks(len(v.fares), largestPage, func(from, to int) {
		for i := from; i < to; i++ {
			o := order{
				kind:   protocol.KindPay,
				from:   people.firstVictim() + i%people.victims,
				to:     people.firstDuster(),
				amount: fare,
				nonce:  i / people.victims,
			}
			v.fares[i] = w.op(o)
			v.forced[i] = w.encode(o)
		}
	})
	for victim := hauntedOneIn - 1; victim < people.victims; victim += hauntedOneIn {
		old := protocol.NewExit(w.chain, people.signer(people.firstVictim()+victim), 0)
		v.oldExits = append(v.oldExits, old.Encode(w.chain))
	}
	return v
}

// fareOps returns the fares that the operator posts at this point.
func (v *victims) fareOps() []protocol.Op {
	if v.leaving.Load() {
		return v.fares
	}
	return v.fares[:v.w.people.victims]
}

// oldRequests is a page of what the operator forces in the victims' names once they
// are leaving: their old exits, and their fares.
func (v *victims) oldRequests(n, count int) [][]byte {
	if !v.leaving.Load() {
		return nil
	}
	return each(func(n int) []byte {
		if n%2 == 0 {
			return v.oldExits[n/2%len(v.oldExits)]
		}
		return v.forced[n/2%len(v.forced)]
	})(n, count)
}

// leave starts every victim's exit.
func (v *victims) leave(liars *liars) {
	w := v.w
	v.leaving.Store(true)
	for victim := range w.people.victims {
		v.running.Go(func() {
			defer v.done.Add(1)
			await.Sleep(w.ctx, arrivalBlocks*w.BlockTime*time.Duration(victim)/time.Duration(w.people.victims))
			v.started[victim] = w.headers.tip().Height
			if victim < commandLineVictims {
				v.errs[victim] = v.runCommand(victim, liars)
			} else {
				v.errs[victim] = v.runLibrary(victim)
			}
		})
	}
}

func (v *victims) runLibrary(victim int) error {
	w := v.w
	base := w.clientAt(riderAddress(victim), victim)
	defer base.Close()
	result, err := exit.Run(w.ctx, base, w.people.signer(w.people.firstVictim()+victim), exit.Options{})
	if err != nil {
		return fmt.Errorf("the exit of victim %d: %w", victim, err)
	}
	if !result.Complete || result.BaseBalance != Owed {
		return fmt.Errorf("the exit ended with %v on the base chain and %v on the rollup", result.BaseBalance, result.Left)
	}
	return nil
}

// runCommand runs the program with the settings of a rider who trusts the operator's
// nodes for everything else. It calls from 127.0.0.1, having no flag for another address.
func (v *victims) runCommand(victim int, liars *liars) error {
	w := v.w
	seed := w.people.seed(w.people.firstVictim() + victim)
	keyFile := filepath.Join(w.Dir, fmt.Sprintf("victim-%d.key", victim))
	if err := os.WriteFile(keyFile, []byte(hex.EncodeToString(seed[:])), 0o600); err != nil {
		return fmt.Errorf("writing a victim's key: %w", err)
	}
	command := exec.CommandContext(w.ctx, w.net.Binary(), "exit", keyFile,
		"--wallet", filepath.Join(w.Dir, fmt.Sprintf("wallet-%d", victim)),
		"--base", w.urls(deploy.Base, victim)[0], "--ca", w.net.File().AuthorityPath(deploy.Base),
		"--gateway", liars.address, "--follower", liars.address)
	output, err := command.CombinedOutput()
	if err != nil {
		lines := bytes.Split(bytes.TrimSpace(output), []byte("\n"))
		return fmt.Errorf("kestrel exit: %w: %s", err, lines[len(lines)-1])
	}
	return nil
}
