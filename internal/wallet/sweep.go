package wallet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/internal/wallet/exit"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The steps that a sweep reports, besides those of its exit.
const (
	StepAsk     exit.Step = "ask"     // waiting for the operator
	StepMoved   exit.Step = "moved"   // a request was taken
	StepSkipped exit.Step = "skipped" // a shortcut failed, and a later step makes up for it
	StepSettle  exit.Step = "settle"  // waiting for a claim or the last transfer to be final
)

// shortcutTimeout bounds each of a sweep's first steps, so that a silent operator cannot hold up its exit.
const shortcutTimeout = 30 * time.Second

// Swept is how a sweep ended.
type Swept struct {
	From protocol.Key `json:"from"`
	To   protocol.Key `json:"to"`
	// Complete is false if money kept arriving on the rollup, or more burns are waiting
	// than one run claims. Another sweep takes the rest.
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
		_, _, err := s.moveBase(ctx)
		return err
	})
	if w.Gate != nil {
		s.shortcut(ctx, "the operator did not move the rollup balance", s.moveRollup)
	}
	w.OnlyBase()

	exited, err := exit.Run(ctx, w.Base, signer, exit.Options{Report: report})
	if err != nil {
		return Swept{}, err // as it is: it tells the rider how the exit stands, and what to do
	}
	dust, err := s.moveBaseForGood(ctx)
	if err != nil {
		return Swept{}, fmt.Errorf("passing on the base balance (run the same command again, and it carries on): %w", err)
	}
	moreBurns, err := s.claimForRecipient(ctx)
	if err != nil {
		return Swept{}, fmt.Errorf("claiming for the recipient (run the same command again, and it carries on): %w", err)
	}
	complete := exited.Complete && !exited.MoreBurns && !moreBurns
	return Swept{From: signer.Key(), To: to, Complete: complete, Dust: dust}, nil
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
	order := Order{Kind: protocol.KindPay, To: s.to, Amount: balance}
	text := fmt.Sprintf("the operator confirmed a payment of %v", balance)
	_, _, err = s.Gate.Account(ctx, s.to)
	if errors.Is(err, protocol.UnknownAccount) {
		order = Order{Kind: protocol.KindBurn, To: s.to, Amount: protocol.Everything}
		text = fmt.Sprintf("the recipient has no rollup account, so the operator confirmed a withdrawal of %v to its base account", balance)
	} else if err != nil {
		return fmt.Errorf("asking for the recipient's account: %w", err)
	}
	_, err = s.send(ctx, order, text)
	return err
}

// sent is a request that was taken.
type sent struct {
	signed *Signed
	status *Status
}

func (s *sweep) send(ctx context.Context, order Order, text string) (*sent, error) {
	signed, err := s.Sign(ctx, s.signer, order)
	if err != nil {
		return nil, err
	}
	status, err := s.Send(ctx, signed)
	if err != nil {
		return nil, err
	}
	s.report(exit.Event{Step: StepMoved, ID: signed.ID, Text: text})
	return &sent{signed: signed, status: status}, nil
}

// moveBase transfers the base balance, less the fee. If that leaves nothing, it sends nothing and returns the balance as dust.
func (s *sweep) moveBase(ctx context.Context) (transfer *sent, dust protocol.Amount, err error) {
	terms, err := s.Terms(ctx)
	if err != nil {
		return nil, 0, err
	}
	accounts, err := s.Base.Accounts(ctx, s.signer.Key())
	if err != nil {
		return nil, 0, Unanswered("the base chain", err)
	}
	balance := accounts[0].Balance
	fee, err := s.fee(ctx, &terms.Params.Fees, &protocol.Request{Kind: protocol.KindTransfer, To: s.to})
	if err != nil {
		return nil, 0, err
	}
	if balance <= fee {
		return nil, balance, nil
	}
	order := Order{Kind: protocol.KindTransfer, To: s.to, Amount: balance - fee}
	transfer, err = s.send(ctx, order, fmt.Sprintf("transferred %v on the base chain, for a fee of %v", order.Amount, fee))
	return transfer, 0, err
}

// moveBaseForGood is moveBase, but returns only once the transfer is final.
func (s *sweep) moveBaseForGood(ctx context.Context) (dust protocol.Amount, err error) {
	transfer, dust, err := s.moveBase(ctx)
	if err != nil || transfer == nil {
		return dust, err
	}
	_, err = s.Await(ctx, transfer.status, transfer.signed, TierFinal, func(status *Status) {
		s.reportWait("transferred, not yet final", status.BlocksLeft)
	})
	return 0, err
}

// claimForRecipient collects the burn that this sweep, or an earlier one that was stopped, made.
// The operator ran that burn before the exit, so it is final by now.
func (s *sweep) claimForRecipient(ctx context.Context) (more bool, err error) {
	claims, more, err := s.Prove(ctx, Burns{Recipient: s.to})
	if errors.Is(err, protocol.NotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	payouts, err := s.Claim(ctx, claims)
	if err != nil && !errors.Is(err, protocol.AlreadyClaimed) { // whoever claims a burn, its recipient is paid
		return false, err
	}
	for _, payout := range payouts {
		s.report(exit.Event{Step: StepMoved, ID: payout.Burn, Text: fmt.Sprintf("claimed %v for the recipient", payout.Amount)})
	}
	if len(payouts) == 0 {
		return more, nil
	}
	err = s.AwaitPayouts(ctx, payouts, func(depth protocol.Height) {
		s.reportWait("claimed, not yet final", protocol.FinalityDepth-depth)
	})
	return more, err
}

func (s *sweep) reportWait(text string, blocksLeft protocol.Height) {
	s.report(exit.Event{Step: StepSettle, Text: text, BlocksLeft: blocksLeft, Blocks: protocol.FinalityDepth})
}
