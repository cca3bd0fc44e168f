package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/internal/light"
	"github.com/kestrel-transit/kestrel/internal/wallet/exit"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The steps that a sweep reports, besides those of its exit.
const (
	StepAsk     exit.Step = "ask"     // waiting for the operator
	StepMoved   exit.Step = "moved"   // a request was taken
	StepSkipped exit.Step = "skipped" // a shortcut failed, and a later step makes up for it
	StepSettle  exit.Step = "settle"  // waiting until no reorg can undo the last claim or transfer
)

// shortcutTimeout bounds each of a sweep's first steps, so that a silent operator cannot hold up its exit.
const shortcutTimeout = 30 * time.Second

// maxLastMoves bounds the claims and transfers that follow a sweep's exit, because anyone can keep paying the key.
const maxLastMoves = 32

// Swept is how a sweep ended.
type Swept struct {
	From protocol.Key `json:"from"`
	To   protocol.Key `json:"to"`
	// Complete says that From had nothing but Dust in a block that no reorg can reach. It is false
	// if money kept arriving, or more burns are waiting than one run claims. Another sweep takes the rest.
	Complete bool `json:"complete"`
	// Dust is what stays in From's base account, because the fee for moving it is no less.
	Dust protocol.Amount `json:"dust"`
}

type sweep struct {
	*Wallet
	signer protocol.Signer
	to     protocol.Key
	report func(exit.Event)
}

// Sweep moves all of a key's money, on both layers, to another key.
//
// Whoever has a lost phone has its key too, so Sweep first takes what it can at once. Then it
// makes an exit, which needs no operator and takes nobody's word that the account is empty, and
// passes on what that brought out. Every request pays the same key and is bounded by the balance,
// so it is safe to sign another whatever became of the last, and to run Sweep again at any point.
func (w *Wallet) Sweep(ctx context.Context, signer protocol.Signer, to protocol.Key, report func(exit.Event)) (Swept, error) {
	if err := w.NeedBase(); err != nil {
		return Swept{}, err
	}
	if to == signer.Key() {
		return Swept{}, protocol.Malformed.With("a sweep needs two different keys; `kestrel exit` takes a key's own money out")
	}
	if !to.Usable() {
		return Swept{}, protocol.BadKey.With("money sent to %v could be lost or taken by anyone", to)
	}
	s := &sweep{Wallet: w, signer: signer, to: to, report: report}
	s.shortcut(ctx, "the base balance has not moved yet", func(ctx context.Context) error {
		return s.moveBase(ctx, &look{})
	})
	if w.Gate != nil {
		s.shortcut(ctx, "the operator did not move the rollup balance", s.moveRollup)
	}
	w.OnlyBase()

	exited, err := exit.Run(ctx, w.Base, signer, exit.Options{Report: report})
	if err != nil {
		return Swept{}, err // as it is: it tells the rider how the exit stands, and what to do
	}
	swept, err := s.settle(ctx)
	if errors.Is(err, protocol.AccountLimit) {
		return Swept{}, protocol.AccountLimit.With("the chain has no room for the recipient's account, so the money is still on the old key; sweep it to a key that has an account")
	}
	if err != nil {
		return Swept{}, fmt.Errorf("passing on the money (run the same command again, and it carries on): %w", err)
	}
	swept.Complete = swept.Complete && exited.Complete
	return swept, nil
}

// shortcut runs a step whose failure costs only time.
func (s *sweep) shortcut(ctx context.Context, failure string, step func(context.Context) error) {
	ctx, cancel := context.WithTimeout(ctx, shortcutTimeout)
	defer cancel()
	err := step(ctx)
	if err != nil {
		s.report(exit.Event{Step: StepSkipped, Text: fmt.Sprintf("%s (%v); going on by an exit", failure, Cause(err))})
	}
}

// moveRollup pays the confirmed balance, so that the new phone can spend it at once. A key
// with no rollup account cannot be paid, so for such a one it burns the balance instead.
func (s *sweep) moveRollup(ctx context.Context) error {
	s.report(exit.Event{Step: StepAsk, Text: "asking the operator to move the rollup balance"})
	balance, _, err := s.Gate.Account(ctx, s.signer.Key())
	if errors.Is(err, protocol.UnknownAccount) {
		return nil
	}
	if err != nil || balance == 0 {
		return err // as it is: it is nil, or shortcut says which step failed
	}
	purchase := Purchase{Kind: protocol.KindPay, To: s.to, Amount: balance}
	text := fmt.Sprintf("the operator confirmed a payment of %v", balance)
	_, _, err = s.Gate.Account(ctx, s.to)
	if errors.Is(err, protocol.UnknownAccount) {
		purchase = Purchase{Kind: protocol.KindBurn, To: s.to, All: true}
		text = fmt.Sprintf("the recipient has no rollup account, so the operator confirmed a withdrawal of %v to its base account", balance)
	} else if err != nil {
		return fmt.Errorf("asking for the recipient's account: %w", err)
	}
	return s.send(ctx, purchase, text)
}

// send draws an order for each request, so that it needs nothing of the outbox.
func (s *sweep) send(ctx context.Context, purchase Purchase, text string) error {
	s.terms = nil // an exit may have taken half an hour
	order, err := s.NewOrder(ctx)
	if err != nil {
		return err
	}
	purchase.Nonce = new(order.Try(0))
	signed, _, err := s.Pay(ctx, s.signer, purchase, func(protocol.Amount) {})
	if err != nil {
		return err
	}
	s.report(exit.Event{Step: StepMoved, ID: signed.ID, Text: text})
	return nil
}

// moveBase transfers the base balance, less the fee. If that leaves nothing, it sends nothing and notes the balance as dust.
func (s *sweep) moveBase(ctx context.Context, seen *look) error {
	terms, err := s.Terms(ctx)
	if err != nil {
		return err
	}
	accounts, err := s.Base.Accounts(ctx, s.signer.Key())
	if err != nil {
		return Unanswered("the base chain", err)
	}
	balance := accounts[0].Balance
	fee, err := s.fee(ctx, &terms.Params.Fees, &protocol.Request{Kind: protocol.KindTransfer, To: s.to})
	if err != nil {
		return err
	}
	if balance <= fee {
		seen.dust = balance
		seen.emptyForGood = accounts[0].FixedBalance <= fee
		return nil
	}
	seen.found = true
	purchase := Purchase{Kind: protocol.KindTransfer, To: s.to, Amount: balance - fee}
	return s.send(ctx, purchase, fmt.Sprintf("transferred %v on the base chain, for a fee of %v", purchase.Amount, fee))
}

// settle moves whatever the base chain has for the key, until a block in which it had nothing is out of a reorg's
// reach. It goes by that block and not by what it has sent, since the last transfer may be another run's.
// It does not wait for a tip that it has seen to get that deep: under frequent reorgs none ever does.
func (s *sweep) settle(ctx context.Context) (Swept, error) {
	swept := Swept{From: s.signer.Key(), To: s.to}
	var since *protocol.Header // every look since this tip has found nothing
	for moves := 0; moves < maxLastMoves; {
		look, err := s.moveRest(ctx)
		if err != nil {
			return Swept{}, err
		}
		if look.found {
			moves++
			since = nil
		} else {
			since = cmp.Or(since, &look.tip)
			blocksLeft := (since.Height + protocol.MaxReorgDepth).Minus(look.tip.Height)
			if blocksLeft == 0 && look.emptyForGood && look.oldestBurn >= since.Settled.Burns {
				arrived, err := s.hasRollupMoney(ctx)
				swept.Complete = !arrived && !look.moreBurns
				swept.Dust = look.dust
				return swept, err
			}
			s.report(exit.Event{Step: StepSettle, Text: "making sure that it stays moved", BlocksLeft: max(blocksLeft, 1), Blocks: protocol.MaxReorgDepth})
		}
		if err := light.Pause(ctx, s.BlockTime()); err != nil {
			return Swept{}, protocol.OutcomeUnknown.With("a reorg could still give money back to the old key (%v)", Cause(err))
		}
	}
	return swept, nil
}

// look is what one call of moveRest saw.
type look struct {
	tip          protocol.Header // at its start
	found        bool            // there was something to move
	moreBurns    bool
	oldestBurn   protocol.BurnIndex // the burns below it that pay either key are paid for good
	dust         protocol.Amount
	emptyForGood bool // there was only dust in the newest block that no reorg can reach
}

// moveRest claims the burns of both keys, and then transfers the base balance. In that order,
// since a claim pays the burn's sender if there is no room for its recipient's account.
func (s *sweep) moveRest(ctx context.Context) (look, error) {
	_, tip, err := s.Base.Chain(ctx)
	if err != nil {
		return look{}, Unanswered("the base chain", err)
	}
	seen := look{tip: tip, oldestBurn: tip.Settled.Burns}
	for _, key := range []protocol.Key{s.to, s.signer.Key()} {
		err := s.claimFor(ctx, key, &seen)
		if err != nil && !isOvertaken(err) {
			return look{}, err
		}
	}
	err = s.moveBase(ctx, &seen)
	if err != nil && !isOvertaken(err) {
		return look{}, err
	}
	return seen, nil
}

// isOvertaken reports whether a claim or transfer was refused because a reorg, or somebody else, came after the look.
func isOvertaken(err error) bool {
	switch protocol.CodeOf(err) {
	case protocol.AlreadyClaimed, protocol.InsufficientFunds, protocol.NonceUsed:
		return true
	}
	return false
}

// claimFor claims the final burns that pay a key, and notes what it found.
func (s *sweep) claimFor(ctx context.Context, key protocol.Key, seen *look) error {
	listed, more, err := s.listBurns(ctx, key, nil, burnsClaimed)
	if err != nil {
		return Unanswered("the base chain", err)
	}
	seen.moreBurns = seen.moreBurns || more
	if len(listed) > 0 {
		seen.oldestBurn = min(seen.oldestBurn, listed[0].Claim.Index())
	}
	claims := unpaidClaims(listed)
	if len(claims) == 0 {
		return nil
	}
	seen.found = true
	payouts, err := s.Claim(ctx, claims)
	for _, payout := range payouts {
		s.report(exit.Event{Step: StepMoved, ID: payout.Burn, Text: fmt.Sprintf("claimed a withdrawal of %v", payout.Amount)})
	}
	return err
}

// hasRollupMoney reports whether a payment or a deposit has come for the key since its exit.
func (s *sweep) hasRollupMoney(ctx context.Context) (bool, error) {
	account, err := s.Base.RollupAccount(ctx, s.signer.Key())
	if err != nil {
		return false, Unanswered("the base chain", err)
	}
	status, err := s.Base.Exit(ctx, s.signer.Key())
	if err != nil {
		return false, Unanswered("the base chain", err)
	}
	return account.Leaf.Balance > 0 || status.LastDeposit > account.Clock || status.Pending(), nil
}
