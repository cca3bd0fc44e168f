package control

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// This file judges one gate. It has no clock, I/O or state of its own.

// Kind is a stable name for something that can be wrong at a gate.
type Kind string

const (
	BarrierStuck  Kind = "barrier_stuck"
	Refusing      Kind = "gate_refusing"
	FaresExpiring Kind = "fares_expiring"
	Silent        Kind = "gate_silent"
	NearLimit     Kind = "gate_near_limit"
	Offline       Kind = "gate_offline"
	Unreported    Kind = "journal_unreported"
	Unbriefed     Kind = "standing_stale"
	ClockWrong    Kind = "gate_clock_wrong"
	PlaceUnknown  Kind = "gate_place_unknown"
)

// Kinds lists them all, the gravest first.
var Kinds = []Kind{BarrierStuck, Refusing, FaresExpiring, Silent, NearLimit, Offline, Unreported, Unbriefed, ClockWrong, PlaceUnknown}

const (
	// longestSilence is how long a gate has to call for the first time. Afterwards it has over four intervals, and at least shortestSilence.
	longestSilence, shortestSilence = 90 * time.Second, 30 * time.Second
	// longestRest is how long a gate may be switched off, before it counts as silent. It covers a bus that is parked for a weekend.
	longestRest = 4 * 24 * time.Hour
	// refusalsLast is how long the last refusals of a gate that is switched off are held against it.
	refusalsLast = 15 * time.Minute
	// expiryWarning is how many blocks a fare may have left: three hours, at 2 s.
	expiryWarning = 3 * gate.LastChance
	// A gate that refuses half its recent riders is at fault if they are so many, or if it is for reasons that are not their own doing, fewer.
	manyRefusals, fewRefusals = 10, 3
)

// ridersOwn are the refusals that a sound gate gives every day.
var ridersOwn = []protocol.Code{
	protocol.Malformed, protocol.TooLarge, protocol.BadSignature, protocol.BadPayerProof, protocol.WrongKind, protocol.AlreadyUsed, protocol.Spent,
	protocol.InsufficientFunds, protocol.UnknownAccount, protocol.Declined, protocol.Busy, gate.Revoked, gate.NoCompanions,
}

// Fault is one thing that is wrong at one gate.
type Fault struct {
	Kind   Kind   `json:"kind"`
	Detail string `json:"detail,omitempty"`
}

// State says whether a gate is in touch.
type State string

const (
	Awaited State = "awaited" // it has yet to call, and is not overdue
	Running State = "running"
	Off     State = "off" // it said that it was stopping
	Lost    State = "silent"
	Revoked State = "revoked"
)

// moment is what every gate is judged against.
type moment struct {
	now        time.Time // real
	agency     *gate.Agency
	height     protocol.Height
	knowsPlace func(string) bool // may be nil
}

func (m moment) silence() time.Duration {
	return max(shortestSilence, 9*m.agency.HeartbeatInterval()/2)
}

func (m moment) stateOf(p *post) State {
	switch quiet := m.now.Sub(p.heardAt); {
	case p.last.Beat == 0 && quiet <= longestSilence:
		return Awaited
	case p.last.Stopping && quiet <= longestRest:
		return Off
	case quiet <= m.silence():
		return Running
	}
	return Lost
}

// faultsOf returns them in the order of [Kinds].
func (m moment) faultsOf(p *post) (faults []Fault) {
	add := func(kind Kind, format string, args ...any) {
		faults = append(faults, Fault{Kind: kind, Detail: fmt.Sprintf(format, args...)})
	}
	last := &p.last
	state := m.stateOf(p)
	quiet := m.now.Sub(p.heardAt)
	isCurrent := state == Running || state == Off && quiet < refusalsLast
	hasLasted := func(began time.Time) bool {
		return isCurrent && !began.IsZero() && p.heardAt.Sub(began) >= m.silence()/3
	}
	if isCurrent && last.BarrierStuck {
		add(BarrierStuck, "")
	}
	if isCurrent && isRefusing(last.Recent) {
		refusals := last.Recent.Refusals()
		add(Refusing, "%d of %d, most for %s", refusals, refusals+last.Recent.Opened, string(Commonest(last.Recent)))
	}
	if last.FirstExpiry != 0 && m.height != 0 && last.FirstExpiry <= m.height+expiryWarning {
		add(FaresExpiring, "%d unsettled, and the first has %d blocks left", last.Unsettled, last.FirstExpiry.Minus(m.height))
	}
	if state == Lost && last.Beat == 0 {
		add(Silent, "not heard since the office started")
	} else if state == Lost {
		add(Silent, "for %v", quiet.Round(time.Second))
	}
	if limit := m.agency.Limits.Gate; isNear(last.Counted, limit) {
		add(NearLimit, "%d of %d", last.Counted, limit)
	} else if isNear(last.Unsettled, gate.MaxUnsettled) {
		add(NearLimit, "%d of the %d that it can hold", last.Unsettled, gate.MaxUnsettled)
	}
	if hasLasted(p.offlineAt) {
		add(Offline, "%d unsettled", last.Unsettled)
	}
	if hasLasted(p.unreportedAt) {
		add(Unreported, "")
	}
	if hasLasted(p.unbriefedAt) || hasLasted(p.behindAt) {
		add(Unbriefed, "")
	}
	if isCurrent && p.skew.Abs() > gate.ClockTolerance {
		add(ClockWrong, "%s", DescribeSkew(p.skew))
	}
	if (isCurrent || state == Off) && m.knowsPlace != nil && last.Role != gate.Inspection && !m.knowsPlace(last.Place) {
		add(PlaceUnknown, "%s", last.Place)
	}
	return faults
}

func isNear(count, limit int) bool { return count > 0 && count >= limit-limit/5 }

func isRefusing(recent gate.Tally) bool {
	refusals := recent.Refusals() - recent.Refused[gate.Closed]
	notTheirs := refusals
	for _, reason := range ridersOwn {
		notTheirs -= recent.Refused[reason]
	}
	return refusals >= recent.Opened && (refusals >= manyRefusals || notTheirs >= fewRefusals)
}

// Commonest returns the reason for most of some refusals, or nothing if there are none.
func Commonest(tally gate.Tally) protocol.Code {
	if len(tally.Refused) == 0 {
		return ""
	}
	return slices.MaxFunc(slices.Sorted(maps.Keys(tally.Refused)), func(a, b protocol.Code) int { return cmp.Compare(tally.Refused[a], tally.Refused[b]) })
}

// DescribeSkew puts into words how far a clock is ahead.
func DescribeSkew(ahead time.Duration) string {
	direction := "fast"
	if ahead < 0 {
		direction = "slow"
	}
	if days := ahead.Abs() / (24 * time.Hour); days > 1 {
		return fmt.Sprintf("%d days %s", days, direction)
	}
	return fmt.Sprintf("%v %s", ahead.Abs().Round(time.Second), direction)
}
