package main

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/office"
	"github.com/kestrel-transit/kestrel/internal/office/control"
	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	passTimeout = 5 * time.Second
	// rideTrail is how far a guess of the height stays behind the clock: half of what a gate with no verdict allows (journal/decisions/176).
	rideTrail = (protocol.DefaultLifetime - gate.MinLife) / 2
)

func (a *app) rideCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "ride WHO", Short: "Print a ride code for a gate, as a phone would show it", GroupID: groupAgency,
		Long: "Print a code for one ride, which is good for 30 seconds. Each is another ride.",
		Args: cobra.ExactArgs(1), ValidArgsFunction: completeNames(1),
	}
	readAgency := a.agencyFlag(command)
	companions := command.Flags().Uint8("companions", 0, "how many `others` it pays for")
	return a.riderCommand(command, func(ctx context.Context, r *rider, args []string) error {
		if *companions > gate.MaxCompanions {
			return cli.Usagef("a code pays for at most %d companions", gate.MaxCompanions)
		}
		_, agency, err := readAgency()
		if err != nil {
			return err
		}
		if err := r.termsOrGuess(ctx); err != nil {
			return err
		}
		signer, err := r.signer(ctx, args[0])
		if err != nil {
			return err
		}
		asking, stopAsking := context.WithTimeout(ctx, passTimeout)
		defer stopAsking()
		kept := keptFromOffice{r.Store.Dir}
		agency = kept.newestFile(asking, agency)
		pass, err := kept.pass(asking, agency, signer.Key())
		if err != nil {
			r.Note("This code has no pass, and so needs the operator: %v", err)
		}
		ahead := aheadOfOffice(asking, agency)
		var permit office.Permit
		if *companions == 0 {
			proof := office.ProveAccount(agency, signer, time.Now().Add(-ahead))
			_ = office.Client{Agency: agency}.GetJSON(asking, office.PermitsPath+signer.Key().String()+"?"+proof.Encode(), &permit) // with none she pays, and is credited
		}
		if ahead.Abs() > gate.ClockTolerance {
			r.Note("This machine's clock is %s by the office's, and a gate takes a code only within %v.", control.DescribeSkew(ahead), gate.MaxCodeAge)
		}
		ctx, cancel := r.promptly(ctx)
		defer cancel()
		terms, err := r.Terms(ctx)
		if err != nil {
			return err // as it is: it says who was silent
		}
		expiry := rideHeight(terms) + protocol.RideLifetime
		amount := agency.Fare * (1 + protocol.Amount(*companions))
		signed, err := r.SignOnly(ctx, signer, wallet.Purchase{Kind: protocol.KindPay, To: agency.Payee, Amount: amount, Expiry: &expiry})
		if err != nil {
			return err // as it is: it says what to do
		}
		if !signed.Verify(agency.Chain) {
			return protocol.WrongChain.With("the agency's file is of another chain")
		}
		code := gate.NewRideCode(agency.Chain, signer, protocol.NewTicket(agency.Chain, signer, &signed.Request), time.Now(), pass)
		code.Notice = agency.Notice
		code.Companions = *companions
		code.Permit = permit.Permit
		text := code.Text(agency.Chain)
		return r.Print(map[string]any{"code": text, "id": signed.ID}, "%s", text)
	})
}

// aheadOfOffice returns how far this machine's clock is ahead, or 0 if the office does not say.
func aheadOfOffice(ctx context.Context, agency *gate.Agency) time.Duration {
	var told struct{ TimeMs int64 }
	if (office.Client{Agency: agency}).GetJSON(ctx, control.TimePath, &told) != nil {
		return 0
	}
	return time.Since(time.UnixMilli(told.TimeMs))
}

// rideHeight is the height of terms, but if that is a guess it trails the clock by less.
func rideHeight(terms *wallet.Terms) protocol.Height {
	if terms.HeardAt.IsZero() {
		return terms.Height
	}
	return terms.HeardHeight + protocol.Height(max(time.Since(terms.HeardAt), 0)/terms.Params.BlockTime).Minus(rideTrail)
}

// keptFromOffice is what a wallet has last heard from an office. It is signed, and checked each time that it is read.
type keptFromOffice struct{ dir string }

func (k keptFromOffice) path(agency *gate.Agency, name string) string {
	return filepath.Join(k.dir, "agencies", agency.Chain.String(), agency.Key.String(), name)
}

// keep lets her ride even if nothing can be stored.
func (k keptFromOffice) keep(path string, content []byte) {
	if disk.MakeDirs(filepath.Dir(path), 0o700) == nil {
		_ = disk.WriteBytes(path, content, 0o600) // the office will give it again
	}
}

// newestFile returns the office's present terms, or the last that are known if it does not answer.
func (k keptFromOffice) newestFile(ctx context.Context, newest *gate.Agency) *gate.Agency {
	path := k.path(newest, office.FileName)
	take := func(file []byte, err error) bool {
		later, badFile := newest.ParseOther(file)
		isLater := err == nil && badFile == nil && later.Serial > newest.Serial
		if isLater {
			newest = later
		}
		return isLater
	}
	take(os.ReadFile(path))
	if file, err := gate.NewOfficeClient(func() *gate.Agency { return newest }).File(ctx); take(file, err) {
		k.keep(path, file)
	}
	return newest
}

// pass asks the office only once, since an account keeps its number.
func (k keptFromOffice) pass(ctx context.Context, agency *gate.Agency, key protocol.Key) (*gate.Pass, error) {
	path := k.path(agency, key.String()+".pass")
	kept, _ := os.ReadFile(path) // with none, it asks
	if pass, err := gate.DecodePass(kept); err == nil && pass.Verify(agency.Chain, agency.Key, key) {
		return pass, nil
	}
	var described office.Rider
	if err := (office.Client{Agency: agency}).GetJSON(ctx, office.RidersPath+key.String(), &described); err != nil {
		return nil, err // as it is: it names the office
	}
	if described.Pass == nil {
		return nil, protocol.UnknownAccount.With("the account's opening is not final")
	}
	k.keep(path, described.Pass)
	return gate.DecodePass(described.Pass)
}
