// Package workload reads, writes and generates the input of `kestrel-lab bench`: a
// directory with workload.json, which describes a chain and the faults to
// inject into it, and events.csv, which says who sends what and when.
// lab/bench/README.md defines both. The package knows nothing of running nodes.
package workload

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/peak"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	specFile   = "workload.json"
	eventsFile = "events.csv"

	maxGates = 1 << 20
	// MaxGuaranteed is how many payees' addresses fit on a sequencer's command line.
	MaxGuaranteed = 1024
	// maxSpan bounds every time in a workload, so that sums of them cannot overflow.
	maxSpan = 365 * 24 * time.Hour
)

// The roles that a fault can name. Operator stands for every sequencer and gateway.
const (
	Base      = "base"
	Sequencer = "sequencer"
	Gateway   = "gateway"
	Follower  = "follower"
	Operator  = "operator"
)

// Spec is workload.json.
type Spec struct {
	Name        string          `json:"name"`
	Accounts    uint64          `json:"accounts"`
	Balance     protocol.Amount `json:"balance"`
	BaseBalance protocol.Amount `json:"base_balance"`
	// ByDeposit leaves the accounts out of the genesis. Deposits open them before the clock starts.
	ByDeposit  bool            `json:"by_deposit,omitempty"`
	Gates      uint32          `json:"gates"`
	BlockMs    uint32          `json:"block_ms"`
	Deadline   protocol.Height `json:"deadline"`
	Peak       peak.Rate       `json:"peak,omitempty"`
	Fee        protocol.Amount `json:"fee,omitempty"`
	OpeningFee protocol.Amount `json:"opening_fee,omitempty"`
	// Float backs the payments to the Guaranteed accounts: the lowest and the highest.
	Float      protocol.Amount `json:"float,omitempty"`
	Guaranteed []uint64        `json:"guaranteed,omitempty"`
	Cluster    Cluster         `json:"cluster,omitzero"`
	Faults     []Fault         `json:"faults,omitempty"`
}

// Cluster says how many processes of each role to start. A zero count is the default.
type Cluster struct {
	Base        int  `json:"base,omitempty"`
	Sequencers  int  `json:"sequencers,omitempty"`
	Gateways    int  `json:"gateways,omitempty"`
	Followers   int  `json:"followers,omitempty"`
	NoFallbacks bool `json:"no_fallbacks,omitempty"` // followers post no fallback batches
}

// Count returns the number of processes that have a role, or 0 if there is no such role.
func (c Cluster) Count(role string) int {
	return map[string]int{
		Base: cmp.Or(c.Base, 3), Sequencer: cmp.Or(c.Sequencers, 3),
		Gateway: cmp.Or(c.Gateways, 2), Follower: cmp.Or(c.Followers, 2),
	}[role]
}

// Action is what a fault does.
type Action string

const (
	Kill    Action = "kill"
	Start   Action = "start"
	Pause   Action = "pause"
	Resume  Action = "resume"
	Wipe    Action = "wipe"
	Backup  Action = "backup"
	Restore Action = "restore"
	Isolate Action = "isolate"
	Sever   Action = "sever"
	Heal    Action = "heal"
	Reorg   Action = "reorg"
	Censor  Action = "censor"
	Relent  Action = "relent"
)

// EndsFault reports whether the action ends an earlier fault.
func (a Action) EndsFault() bool { return a == Start || a == Resume || a == Heal || a == Relent }

// Fault is one thing to do to the cluster.
type Fault struct {
	AtMs   float64 `json:"at_ms"`
	Do     Action  `json:"do"`
	Target string  `json:"target"`

	Depth   protocol.Height `json:"depth,omitempty"`   // reorg
	Growth  protocol.Height `json:"growth,omitempty"`  // reorg: how much longer the new fork is
	Orphans string          `json:"orphans,omitempty"` // reorg: remine (the default), shuffle or drop

	Accounts []uint64 `json:"accounts,omitempty"` // censor: the lowest and the highest
	Queue    bool     `json:"queue,omitempty"`    // censor
}

// At returns when the fault is due.
func (f *Fault) At() time.Duration { return time.Duration(f.AtMs * float64(time.Millisecond)) }

func (f *Fault) String() string { return fmt.Sprintf("%s %s at %v", f.Do, f.Target, f.At()) }

// BlockTime returns the base chain's block interval.
func (s *Spec) BlockTime() time.Duration { return time.Duration(s.BlockMs) * time.Millisecond }

// Guarantees reports whether the sequencer lists an account as a payee.
func (s *Spec) Guarantees(account uint64) bool {
	return s.Guaranteed != nil && s.Guaranteed[0] <= account && account <= s.Guaranteed[1]
}

// GuaranteedPayees lists those payees, as the sequencer's setting guarantee takes them.
func (s *Spec) GuaranteedPayees() string {
	addresses := []string{"none"}
	if s.Guaranteed != nil {
		addresses = nil
		for i := range s.Guaranteed[1] - s.Guaranteed[0] + 1 {
			addresses = append(addresses, devkeys.Numbered(s.Guaranteed[0]+i).Key().String())
		}
	}
	return strings.Join(addresses, ",")
}

// Fees returns the base chain's fees. They go to a key that no account number
// has, and nonce gaps are free.
func (s *Spec) Fees() protocol.Fees {
	return protocol.Fees{Account: devkeys.Fees().Key(), Flat: s.Fee, Opening: s.OpeningFee}
}

// ReadSpec reads and checks the workload.json in dir, and sorts its faults by time.
func ReadSpec(dir string) (Spec, error) {
	text, err := os.ReadFile(filepath.Join(dir, specFile))
	if err != nil {
		return Spec{}, protocol.NotFound.With("%v", err)
	}
	spec := Spec{BlockMs: uint32(protocol.DefaultBlockTime.Milliseconds()), Deadline: protocol.DefaultDeadline}
	if err = json.Unmarshal(text, &spec); err == nil {
		err = spec.check()
	}
	if err != nil {
		return Spec{}, protocol.Malformed.With("%s: %v", specFile, err)
	}
	slices.SortStableFunc(spec.Faults, func(a, b Fault) int { return cmp.Compare(a.AtMs, b.AtMs) })
	return spec, nil
}

func (s *Spec) check() error {
	if err := s.Peak.Size(&protocol.Params{BlockTime: s.BlockTime()}); err != nil {
		return fmt.Errorf("peak: %w", err)
	}
	switch c := s.Cluster; {
	case s.Accounts > protocol.MaxAccounts:
		return fmt.Errorf("accounts is at most %d", uint64(protocol.MaxAccounts))
	case s.Gates > maxGates:
		return fmt.Errorf("gates is at most %d", maxGates)
	case s.ByDeposit && (s.Balance == 0 || max(s.BaseBalance, s.Fee, s.OpeningFee) > 0):
		return errors.New("by_deposit needs a balance, and no base_balance, fee or opening_fee")
	case s.BlockMs == 0:
		return errors.New("block_ms is at least 1")
	case s.Deadline < protocol.MinDeadline:
		return fmt.Errorf("deadline is at least %d", protocol.MinDeadline)
	case max(s.Fee, s.OpeningFee) > protocol.MaxFee:
		return fmt.Errorf("fee and opening_fee are at most %d", protocol.MaxFee)
	case s.Guaranteed != nil && (len(s.Guaranteed) != 2 || s.Guaranteed[0] > s.Guaranteed[1] || s.Guaranteed[1]-s.Guaranteed[0] >= MaxGuaranteed):
		return fmt.Errorf("guaranteed is [low, high], and at most %d accounts", MaxGuaranteed)
	case s.Guaranteed != nil && s.Float == 0:
		return errors.New("guaranteed needs a float")
	case min(c.Base, c.Sequencers, c.Gateways, c.Followers) < 0:
		return errors.New("cluster holds a negative count")
	}
	for i := range s.Faults {
		if err := s.Faults[i].check(s.Cluster); err != nil {
			return fmt.Errorf("fault %d: %w", i, err)
		}
	}
	return nil
}

func (f *Fault) check(cluster Cluster) error {
	if f.AtMs < 0 || f.AtMs > float64(maxSpan.Milliseconds()) {
		return fmt.Errorf("at_ms is from 0 to %d", maxSpan.Milliseconds())
	}
	role, err := checkTarget(f.Target, cluster)
	switch f.Do {
	case Kill, Start, Pause, Resume, Wipe, Backup, Restore, Isolate, Heal:
	case Sever:
		if role == Base {
			return errors.New("a base node cannot be severed from the base chain")
		}
	case Reorg:
		switch {
		case role != Base:
			return errors.New(`the target of a reorg is "base"`)
		case f.Depth < 1 || f.Depth > protocol.MaxReorgDepth:
			return fmt.Errorf("depth is from 1 to %d", protocol.MaxReorgDepth)
		case f.Growth > protocol.MaxReorgGrowth:
			return fmt.Errorf("growth is at most %d", protocol.MaxReorgGrowth)
		case !slices.Contains([]string{"", "remine", "shuffle", "drop"}, f.Orphans):
			return fmt.Errorf("orphans is remine, shuffle or drop, not %q", f.Orphans)
		}
	case Censor, Relent:
		switch queueOnly := f.Queue && len(f.Accounts) == 0; {
		case role != Sequencer && role != Operator:
			return fmt.Errorf(`the target of %s is "sequencer"`, f.Do)
		case f.Do == Censor && !queueOnly && (len(f.Accounts) != 2 || f.Accounts[0] > f.Accounts[1]):
			return errors.New("accounts is [low, high]")
		}
	default:
		return fmt.Errorf("%q is not a fault", f.Do)
	}
	return err
}

func checkTarget(target string, cluster Cluster) (role string, err error) {
	role, which, single := strings.Cut(target, ":")
	count := cluster.Count(role)
	if target == Operator || !single && count > 0 || which == "leader" && (role == Base || role == Sequencer) {
		return role, nil
	}
	if n, err := strconv.Atoi(which); err != nil || n < 0 || n >= count {
		return role, fmt.Errorf("the cluster has no %q", target)
	}
	return role, nil
}
