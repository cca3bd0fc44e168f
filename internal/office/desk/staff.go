package desk

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	"github.com/kestrel-transit/kestrel/internal/office/topup"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// MaxAdjustment is the most that one act gives or takes.
	MaxAdjustment ledger.Cents = 200_00
	// statementSpan is how far back a clerk reads.
	statementSpan = 35 * 24 * time.Hour
	// deskProvider opens shops' accounts. No token can have this name.
	deskProvider = "(the desk)"
)

func (d *Desk) serveMe(_ *http.Request, by string) (any, error) {
	return map[string]any{"name": by, "agency": d.Office.Agency().Name, "products": d.Office.Products()}, nil
}

type question struct {
	Text string `json:"text"`
}

func (d *Desk) serveFind(r *http.Request, by string) (any, error) {
	var asked question
	if err := decode(r, &asked); err != nil {
		return nil, err
	}
	rider, err := d.find(r.Context(), strings.TrimSpace(asked.Text))
	if err != nil {
		return nil, err
	}
	d.Log.Info("a clerk has read a rider's statement", "by", by, "rider", rider)
	now := d.Now()
	statement, err := d.Office.Statement(r.Context(), rider, now.Add(-statementSpan), now.Add(gate.MaxCodeAge))
	if err != nil {
		return nil, fmt.Errorf("reading her statement: %w", err)
	}
	topUps, err := d.topUpsOf(r.Context(), rider)
	return map[string]any{"address": rider, "statement": statement, "topUps": topUps}, err
}

// find takes an address, a ride code of any age, or the order of a payment to the agency.
func (d *Desk) find(ctx context.Context, text string) (protocol.Key, error) {
	agency := d.Office.Agency()
	switch lower := strings.ToLower(text); {
	case strings.HasPrefix(lower, "kr"):
		code, err := gate.ParseRideCode(agency.Chain, strings.ToUpper(text))
		return code.Ticket.Request.From, err // as it is: it has a code, for the caller
	case !strings.HasPrefix(lower, "ord1"):
		return protocol.ParseKey(text) // as it is: it has a code, for the caller
	}
	order, err := protocol.ParseOrder(text)
	if err != nil {
		return protocol.Key{}, err // as it is: it has a code, for the caller
	}
	found, err := d.Follower.FindPayments(ctx, client.PaymentSearch{Payee: agency.Payee, Order: order, FromHeight: order.Height().Minus(protocol.OrderLead)})
	if err != nil {
		return protocol.Key{}, fmt.Errorf("looking for that order: %w", err)
	}
	if len(found.Receipts) != 1 {
		return protocol.Key{}, protocol.NotFound.With("%d riders have paid that order to %s: ask for her address or her code", len(found.Receipts), agency.Name)
	}
	return rpc.ParseKey(found.Receipts[0].From) // as it is: it has a code, for the caller
}

// act is one act of a clerk's. It counts once, however often it is sent.
type act struct {
	Action  string        `json:"action"` // "adjust", "grant", "sell", "end" or "open"
	Address protocol.Key  `json:"address"`
	ID      protocol.Hash `json:"id"` // of the adjustment or the entitlement

	Amount   ledger.Cents       `json:"amount"`
	Reason   string             `json:"reason"`
	Corrects *ledger.Correction `json:"corrects"`

	Category string `json:"category"`
	Pass     string `json:"pass"`
	UntilMs  int64  `json:"untilMs"`
}

func (d *Desk) serveAct(r *http.Request, by string) (any, error) {
	var asked act
	if err := decode(r, &asked); err != nil {
		return nil, err
	}
	if err := d.do(r.Context(), &asked, by); err != nil {
		return nil, err
	}
	d.Log.Info("a clerk has acted", "by", by, "action", asked.Action, "rider", asked.Address, "id", asked.ID, "cents", asked.Amount)
	return struct{}{}, nil
}

func (d *Desk) do(ctx context.Context, a *act, by string) (err error) {
	if !a.Address.Usable() || a.ID == (protocol.Hash{}) {
		return protocol.Malformed.With("an act needs an address and an id")
	}
	switch a.Action {
	case "adjust":
		if a.Amount == 0 || a.Amount > MaxAdjustment || a.Amount < -MaxAdjustment || strings.TrimSpace(a.Reason) == "" {
			return protocol.Malformed.With("an adjustment needs a reason, and an amount of at most %v either way", protocol.Amount(MaxAdjustment))
		}
		err = d.Office.Adjust(ctx, a.Address, ledger.Adjustment{ID: a.ID, Amount: a.Amount, Reason: strings.TrimSpace(a.Reason), By: by, Corrects: a.Corrects})
	case "grant":
		err = d.Office.Grant(ctx, a.Address, ledger.Entitlement{ID: a.ID, Category: a.Category, Pass: a.Pass, From: d.Now(), Until: time.UnixMilli(a.UntilMs), By: by})
	case "sell":
		err = d.Office.SellPass(ctx, a.Address, a.ID, a.Pass, by)
	case "end":
		err = d.Office.EndGrant(ctx, a.Address, a.ID, by)
	case "open":
		_, err = d.Teller.Accept(ctx, topup.Call{Provider: deskProvider, Key: a.Address.String(), Rider: a.Address, Amount: 1})
	default:
		return protocol.Malformed.With("there is no action %.80q", a.Action)
	}
	return err // as it is: it has a code, for the caller
}

// serveInspection tells an inspector of the entry and the entitlements behind a code that is being shown now, and of nothing else.
func (d *Desk) serveInspection(r *http.Request, by string) (any, error) {
	var asked question
	if err := decode(r, &asked); err != nil {
		return nil, err
	}
	rider, refusal := gate.WhoShows(d.Office.Agency(), strings.TrimSpace(asked.Text), d.Now())
	if refusal == "" && d.Room.IsPhoneRevoked(rider) {
		refusal = gate.Revoked
	}
	if refusal != "" {
		return nil, refusal.With("that code would open no gate")
	}
	found, err := d.Office.Inspect(r.Context(), rider)
	if err != nil {
		return nil, fmt.Errorf("reading her last entry: %w", err)
	}
	d.Log.Info("a code was inspected", "by", by, "rider", rider, "valid", found.IsValid)
	return map[string]any{"isValid": found.IsValid, "last": found.Last, "entitlements": found.Entitlements}, nil
}
