// Package desk answers those who deal with one rider: payment providers and kiosks, clerks, and inspectors. docs/desk.md has the calls.
package desk

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/office"
	"github.com/kestrel-transit/kestrel/internal/office/control"
	"github.com/kestrel-transit/kestrel/internal/office/topup"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Where the desk answers providers and wallets, and staff.
const (
	TopUpsPath = "/agency/topups"
	staffPath  = "/agency/desk/"
)

const maxRequestSize = 4 << 10

// Follower is what the desk needs of a [client.Follower].
type Follower interface {
	FindPayments(context.Context, client.PaymentSearch) (*kestrelv1.FindPaymentsResponse, error)
}

// Desk is safe for concurrent use.
type Desk struct {
	Office   *office.Office
	Room     *control.Room
	Teller   *topup.Teller
	Follower Follower
	Checkout string // the page at which riders pay the agency's provider, if it has one
	Now      func() time.Time
	Log      *slog.Logger
}

// Mount adds the desk's calls to those of an office. Each act has someone's name on it, so the administrator's token is good for none.
func (d *Desk) Mount(mux *http.ServeMux) {
	noAdministrator := func(*http.Request) error {
		return protocol.Forbidden.With("this takes a token from `kestrel control add-staff`")
	}
	handle := func(pattern string, serve func(r *http.Request, by string) (any, error), roles ...control.Role) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			var answer any
			by, err := d.Room.Staff(r, noAdministrator, roles...)
			if err == nil {
				answer, err = serve(r, by)
			}
			control.Respond(w, answer, err)
		})
	}
	handle("POST "+TopUpsPath, d.serveTopUp, control.Provider)
	handle("GET "+staffPath+"me", d.serveMe, control.Clerk, control.Inspector)
	handle("POST "+staffPath+"find", d.serveFind, control.Clerk)
	handle("POST "+staffPath+"act", d.serveAct, control.Clerk)
	handle("POST "+staffPath+"inspect", d.serveInspection, control.Inspector, control.Clerk)
	mux.HandleFunc("GET "+TopUpsPath+"/{address}", func(w http.ResponseWriter, r *http.Request) {
		answer, err := d.serveOwnTopUps(r)
		control.Respond(w, answer, err)
	})
}

func decode(r *http.Request, into any) error {
	decoder := json.NewDecoder(io.LimitReader(r.Body, maxRequestSize))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(into)
	if err != nil && protocol.CodeOf(err) != protocol.BadAddress && protocol.CodeOf(err) != protocol.BadKey {
		return protocol.Malformed.With("the request must be at most %d bytes of JSON, with amounts in whole cents: %v", maxRequestSize, err)
	}
	return err // as it is: it has a code, for the caller
}
