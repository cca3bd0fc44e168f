package wallet

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Tier says how far a balance or a receipt can be relied on.
type Tier string

const (
	TierNone      Tier = "none"      // it has had no effect yet, or no longer has any
	TierConfirmed Tier = "confirmed" // on the operator's word
	TierPosted    Tier = "posted"    // on the base chain, but not yet 64 blocks deep
	TierFinal     Tier = "final"
)

// State is where a request stands.
type State string

const (
	StateObserved  State = "observed" // in the queue
	StateConfirmed State = "confirmed"
	StatePosted    State = "posted"
	StateCredited  State = "credited" // posted beyond a reorg's reach, said of a deposit
	StateFinal     State = "final"
	StateClaimed   State = "claimed"
	// StateUnverified is a follower's word that it is final, which no base node has checked.
	StateUnverified State = "unverified"
	StateReverted   State = "reverted" // a reorg took its block
	StateDropped    State = "dropped"  // confirmed, but it failed when it had to be run again
)

// Source is whose word a status is.
type Source string

const (
	SourceBase     Source = "base"
	SourceFollower Source = "follower"
	SourceOperator Source = "operator"
)

var stateOfStage = map[kestrelv1.Stage]State{
	kestrelv1.Stage_STAGE_OBSERVED: StateObserved,
	kestrelv1.Stage_STAGE_POSTED:   StatePosted,
	kestrelv1.Stage_STAGE_FINAL:    StateFinal,
	kestrelv1.Stage_STAGE_CLAIMED:  StateClaimed,
	kestrelv1.Stage_STAGE_REVERTED: StateReverted,
}

// The only words that are taken from a follower or the operator. Any other could pass for the wallet's own.
var (
	kinds       = []string{protocol.KindPay.String(), protocol.KindBurn.String(), protocol.KindDeposit.String(), protocol.KindExit.String()}
	posters     = []string{"sequencer", "fallback", "last-call"}
	runFailures = []protocol.Code{
		protocol.UnknownAccount, protocol.UnknownPayee, protocol.BadSignature, protocol.Overflow, protocol.ZeroAmount, protocol.BadKey,
		protocol.NonceUsed, protocol.Declined, protocol.Expired, protocol.InsufficientFunds, protocol.BelowFee,
	}
)

func oneOf(word string, known []string) string {
	if slices.Contains(known, word) {
		return word
	}
	return ""
}

// failureOfRun returns NoEffect for a code that executing a request never gives.
func failureOfRun(code protocol.Code) protocol.Code {
	if code == "" || slices.Contains(runFailures, code) {
		return code
	}
	return NoEffect
}

// ErrUnjudged is the error of a [Status] that is Unjudged.
var ErrUnjudged = protocol.OutcomeUnknown.With("the request was processed, but nobody who answered knows whether it succeeded")

// Status is what became of a request, and what happens next.
type Status struct {
	ID        protocol.Hash       `json:"id"`
	Kind      string              `json:"kind,omitempty"`
	From      protocol.Key        `json:"from,omitzero"`
	To        protocol.Key        `json:"to,omitzero"`
	Amount    protocol.Amount     `json:"amount,omitempty"`    // 0 if it failed, and for an exit or a burn of everything until it is posted
	Requested protocol.Amount     `json:"requested,omitempty"` // the amount that was asked for, if it failed
	Order     *protocol.OrderName `json:"order,omitempty"`
	Try       int                 `json:"try,omitempty"`
	Fee       protocol.Amount     `json:"fee,omitempty"` // known only to the command that sent it

	State       State           `json:"state"`
	Tier        Tier            `json:"tier"`
	Source      Source          `json:"source"`
	Reported    State           `json:"reported,omitempty"` // what the follower called a request that is unverified
	Depth       protocol.Height `json:"depth"`              // n of 64
	BlocksLeft  protocol.Height `json:"blocks_left"`        // until the next thing can happen
	Next        string          `json:"next,omitempty"`
	Failure     protocol.Code   `json:"failure,omitempty"`     // it was processed, and had no effect
	Reverts     State           `json:"reverts,omitempty"`     // the state that a reorg took back; the one before it holds
	Provisional bool            `json:"provisional,omitempty"` // a reorg could yet undo the drop, or another run the failure
	// Unjudged marks a request that has been processed, and may or may not have taken effect. Either
	// no base node has executed it yet, which takes 40 blocks, or one run of it failed and another may not have.
	Unjudged   bool          `json:"unjudged,omitempty"`
	RunFailure protocol.Code `json:"run_failure,omitempty"` // how that run failed

	Time        time.Time          `json:"time,omitzero"`    // of its block, on a follower's word
	Height      protocol.Height    `json:"height,omitempty"` // of the base chain, when this was so
	Position    *protocol.Position `json:"position,omitempty"`
	QueueHeight protocol.Height    `json:"queue_height,omitempty"`
	Deadline    protocol.Height    `json:"deadline,omitempty"`
	BatchHeight protocol.Height    `json:"batch_height,omitempty"`
	Poster      string             `json:"poster,omitempty"`
	ClaimHeight protocol.Height    `json:"claim_height,omitempty"`
	Returned    bool               `json:"returned,omitempty"` // as in [Payout]
	// Guaranteed is set while a payment is confirmed. It is the operator's word that its float pays the payee, should the payer fail to.
	Guaranteed *bool `json:"guaranteed,omitempty"`
	// Covered says that the operator's float paid the payee, and that the payer was not charged.
	Covered bool `json:"covered,omitempty"`

	nonce      protocol.Nonce      // known if the Source is the base chain
	expiry     protocol.Height     // so is this
	isForced   bool                // and this
	isDisowned bool                // the operator was asked, and has no record of it
	burnIndex  *protocol.BurnIndex // where a follower says that its burn is
	voided     bool                // the operator posted its refusal
	unprovable bool                // the base nodes have no record of its position
	unchecked  bool                // no base node answered when it was to be verified
	early      bool                // it is said to be final, and the base node has not reached its position
}

func describe(id protocol.Hash, r *protocol.Request) *Status {
	s := &Status{ID: id}
	s.restate(r)
	return s
}

// restate fills in what the request itself says.
func (s *Status) restate(r *protocol.Request) {
	s.Kind = r.Kind.String()
	s.From = r.From
	s.To = r.To
	s.Amount = r.Amount
	s.nonce = r.Nonce
	s.expiry = r.Expiry
	s.isForced = r.Forced
	if r.Kind != protocol.KindExit {
		s.Order = new(r.OrderName())
		s.Try = r.Nonce.Try()
	}
}

// isSetback reports whether it tells the rider that the request has, or may have, had no effect.
func (s *Status) isSetback() bool {
	return s.Failure != "" || s.RunFailure != "" || s.State == StateReverted && s.Reverts != StateClaimed
}

// endsTry reports whether a base node shows a failure after which no run of the request ever succeeds, and before which none had.
func (s *Status) endsTry() bool {
	if s.Source == SourceBase && s.isForced { // only the queue runs it, and that takes it once
		return s.Failure != ""
	}
	usesTry := s.Failure == protocol.Declined || s.Failure == protocol.InsufficientFunds || s.Failure == protocol.BelowFee
	return s.Source == SourceBase && s.nonce.IsTry() && (usesTry || s.Failure == protocol.UnknownPayee && (s.QueueHeight != 0 || s.voided))
}

// isTaken reports whether it tells the rider that the request has had its effect, or cannot fail to.
func (s *Status) isTaken() bool {
	return (s.Tier != TierNone || s.rank() == rankSuccess) && !s.isSetback() && !s.Unjudged
}

// stillValid is what is not known of a failed request whose nonce a base node shows to be unused.
const stillValid = "the same bytes stay valid until they expire, and a gate may have taken them since the block that base nodes have executed; pay again only with the same --order"

// doubt takes back the word that a request had no effect.
func (s *Status) doubt() {
	s.RunFailure = s.Failure
	s.Failure = ""
	s.Unjudged = true
}

// timeOf reads a follower's word for a block's time. It is zero unless that can be written as a date.
func timeOf(ms uint64) time.Time {
	const year10000 = 253_402_300_800_000
	if ms == 0 || ms >= year10000 {
		return time.Time{}
	}
	return time.UnixMilli(int64(ms)).UTC()
}

// fromReceipt restates a follower's receipt, which by itself is never final. What cannot be read is left out.
func fromReceipt(r *kestrelv1.Receipt, height uint64) *Status {
	s := &Status{
		Kind:        oneOf(r.Kind, kinds),
		Amount:      protocol.Amount(r.Amount),
		Requested:   protocol.Amount(r.Requested),
		State:       stateOfStage[r.Stage],
		Depth:       protocol.Height(r.Depth),
		Reverts:     stateOfStage[r.Reverts],
		Failure:     failureOfRun(protocol.Code(r.Failure)),
		Height:      protocol.Height(height),
		Position:    (*protocol.Position)(r.Position),
		QueueHeight: protocol.Height(r.GetQueueHeight()),
		Deadline:    protocol.Height(r.GetDeadline()),
		BatchHeight: protocol.Height(r.GetBatchHeight()),
		Poster:      oneOf(r.Poster, posters),
		ClaimHeight: protocol.Height(r.GetClaimHeight()),
	}
	if s.State != StateReverted {
		s.Reverts = ""
	}
	s.noteCover(r.Covered)
	s.Time = timeOf(r.TimeMs)
	s.ID, _ = protocol.ParseHash(r.Id)
	s.From, _ = rpc.ParseKey(r.From)
	s.To, _ = rpc.ParseKey(r.To)
	if order, err := protocol.ParseOrder(r.Order); err == nil {
		s.Order = &protocol.OrderName{Order: order, BaseMoney: s.is(protocol.KindDeposit) && s.From != s.To}
		s.Try = int(r.Try % protocol.Tries)
	}
	s.Source = SourceFollower
	s.burnIndex = (*protocol.BurnIndex)(r.BurnIndex)
	if s.State == StateFinal || s.State == StateClaimed {
		s.Reported = s.State
		s.State = StateUnverified
	}
	return s
}

// noteCover takes back the failure of a payment that the float made in its payer's place. Its payee has the money, and its order is closed.
func (s *Status) noteCover(isCovered bool) {
	s.Covered = isCovered
	if isCovered {
		s.Failure = ""
		s.Requested = 0
	}
}

func (s *Status) is(kind protocol.Kind) bool { return s.Kind == kind.String() }

func (s *Status) burns() bool { return s.is(protocol.KindBurn) || s.is(protocol.KindExit) }

// hasNonce reports whether the request is one that can run more than once, until it uses its nonce.
func (s *Status) hasNonce() bool { return s.is(protocol.KindPay) || s.is(protocol.KindBurn) }

// awaitsRepost reports whether a reorg has taken the batch of a payment or burn. If it is in the queue, the base chain's report outranks this one.
func (s *Status) awaitsRepost() bool {
	return s.State == StateReverted && s.Reverts == StatePosted && s.hasNonce()
}

// includedAt records the block that took a transfer, a deposit or a forced request.
func (s *Status) includedAt(at client.Inclusion, params *protocol.Params) {
	if s.is(protocol.KindTransfer) {
		s.postedAt(at.Height)
		return
	}
	s.State = StateObserved
	s.Depth = s.Height.Minus(at.Height)
	s.QueueHeight = at.Height
	s.Deadline = at.Height + params.Deadline
}

// postedAt records the block in which a request took effect.
func (s *Status) postedAt(height protocol.Height) {
	s.State = StatePosted
	s.BatchHeight = height
	s.Depth = s.Height.Minus(height)
	if s.Depth >= protocol.FinalityDepth {
		s.State = StateFinal
	}
}

// advise works out the tier and what comes next.
func (s *Status) advise() *Status {
	const full = protocol.FinalityDepth
	s.Tier = TierNone
	s.Depth = min(s.Depth, full)
	if s.burns() {
		s.Guaranteed = nil
	}
	if s.Failure != "" || s.RunFailure != "" {
		s.Requested = cmp.Or(s.Amount, s.Requested)
		s.Amount = 0
	}
	switch s.State {
	case StateObserved:
		s.adviseQueued()
	case StateConfirmed:
		s.Tier = TierConfirmed
		s.Next = fmt.Sprintf("the operator posts it, and it is final %d blocks later", full)
	case StatePosted:
		s.Tier = TierPosted
		s.BlocksLeft = full - s.Depth
		s.Next = fmt.Sprintf("final in %d blocks", s.BlocksLeft)
		if s.is(protocol.KindDeposit) && s.Depth >= protocol.MaxReorgDepth {
			s.State = StateCredited
		}
	case StateFinal:
		s.Tier = TierFinal
		s.Depth = full
		if s.burns() && s.Failure == "" {
			s.Next = fmt.Sprintf("claim it: kestrel claim %v", s.ID)
		}
	case StateClaimed:
		s.Tier = TierFinal
		s.Depth = full
		s.BlocksLeft = (s.ClaimHeight + protocol.MaxReorgDepth).Minus(s.Height)
		if s.BlocksLeft > 0 {
			s.Next = fmt.Sprintf("the claim is out of a reorg's reach in %d blocks", s.BlocksLeft)
		}
		if s.Returned {
			s.Next = wentBack
		}
	case StateUnverified:
		s.Tier = TierPosted
		s.Next = "no base node has checked this; ask one with `kestrel status ID --base ADDRESS`"
		if s.unprovable {
			s.Next = "the base nodes that answered have no record to check this against"
		}
	case StateReverted:
		s.Next = "a reorg took its block; unless it is mined again, it has had no effect"
		if s.Reverts == StatePosted {
			s.Next = "a reorg took its batch; what was confirmed or queued is posted again, so ask again before you send another"
		}
		if s.awaitsRepost() && s.isDisowned {
			s.Next = "a reorg took its batch, and the operator has no record of it; send the same bytes again, and no others"
		}
		if s.Reverts == StateClaimed {
			s.Next = "a reorg took its claim; unless that is mined again, claim it again"
		}
	case StateDropped:
		s.Next = "wait: a reorg could still bring it back"
	}
	if s.Provisional && s.State != StateDropped {
		s.Next = stillValid
	}
	if s.RunFailure != "" {
		s.Next = fmt.Sprintf("one run of it failed with %s, and another may not have; see `kestrel history`, and pay again only with the same --order", s.RunFailure)
	}
	return s
}

// adviseAsRun is advise for a line of a history or a feed, which tells of one run and not of the request's fate.
func (s *Status) adviseAsRun() {
	s.advise()
	if s.Failure != "" && s.hasNonce() && !s.endsTry() {
		s.Next = fmt.Sprintf("this run failed, and another of the same bytes may not have: kestrel status %v", s.ID)
	}
}

func (s *Status) adviseQueued() {
	overdue := s.Deadline.Minus(protocol.FallbackLead)
	switch {
	case s.Depth < protocol.FinalityDepth:
		s.BlocksLeft = protocol.FinalityDepth - s.Depth
		s.Next = fmt.Sprintf("the operator may process it in %d blocks, and it is processed by block %d whatever the operator does", s.BlocksLeft, s.Deadline)
	case s.Height+1 < overdue:
		s.BlocksLeft = overdue - s.Height - 1
		s.Next = fmt.Sprintf("the operator may process it now; if not, `kestrel fallback` will in %d blocks", s.BlocksLeft)
	default:
		s.BlocksLeft = s.Deadline.Minus(s.Height)
		s.Next = fmt.Sprintf("it is overdue: run `kestrel fallback`, or the base chain processes it in %d blocks", s.BlocksLeft)
	}
}

// Reached reports whether the request has got at least as far as a tier. One that
// goes by the base chain is never confirmed, so its first block counts as that.
func (s *Status) Reached(tier Tier) bool {
	switch tier {
	case TierConfirmed:
		return s.Tier != TierNone || s.State == StateObserved
	case TierPosted:
		return s.Tier == TierPosted || s.Tier == TierFinal
	}
	return s.Tier == TierFinal
}

// Err returns the request's failure, if it has one or might.
func (s *Status) Err() error {
	switch {
	case s.Failure != "" && s.Source == SourceFollower:
		return protocol.OutcomeUnknown.With("a follower says that one run of %v failed with %s; ask a base node (--base)", s.ID, s.Failure)
	case s.Failure != "" && s.Provisional:
		return s.Failure.With("%v was processed, and that run had no effect; %s", s.ID, stillValid)
	case s.Failure != "":
		return s.Failure.With("%v was processed, and had no effect", s.ID)
	case s.Unjudged:
		return ErrUnjudged
	case s.Returned:
		return ErrReturned
	}
	return nil
}
