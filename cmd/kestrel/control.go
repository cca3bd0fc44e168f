package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/office"
	"github.com/kestrel-transit/kestrel/internal/office/control"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/protocol"
)

const maxOutcomeSize = 4 << 10

var errNoOffice = protocol.NotFound.With("the cluster has no office")

// officeIn returns a client for the office of the cluster in a directory. It has the administrator's token if that is there.
func officeIn(dir string) (office.Client, error) {
	file, err := deploy.Load(dir)
	if err != nil {
		return office.Client{}, err // as it is: it names the cluster file, and the remedy
	}
	addresses := file.ServingAPIs(deploy.Office)
	if len(file.Offices) == 0 { // that of `kestrel up` is in no cluster file
		content, err := os.ReadFile(filepath.Join(file.DataDir(deploy.Office, 0), office.FileName))
		if errors.Is(err, fs.ErrNotExist) {
			return office.Client{}, errNoOffice
		}
		agency, badFile := gate.ParseAgency(content)
		if err := errors.Join(err, badFile); err != nil {
			return office.Client{}, fmt.Errorf("reading the office's %s: %w", office.FileName, err)
		}
		addresses = []string{agency.Office}
	}
	if len(addresses) == 0 {
		return office.Client{}, errNoOffice
	}
	token, _ := file.AdminToken(deploy.Office) // without one, the office says what anyone may know
	agency := &gate.Agency{Office: addresses[0], Authority: file.Parties[deploy.Operator].Authority}
	return office.Client{Agency: agency, Token: token, Revoked: file.Revoked}, nil
}

// controlRoom is how the commands below reach an office.
type controlRoom struct {
	*app
	readAgency func() ([]byte, *gate.Agency, error)
	tokenFile  string
}

func (a *app) controlCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "control", Short: "Watch the agency's gates, open or shut them, and revoke what is stolen", GroupID: groupAgency,
		Long: `Control acts at the agency's office. Staff give --token and --agency. Without them it needs
the operator's admin.token in --dir. A gate hears of a command at its next heartbeat.`,
	}
	gates := &cobra.Command{Use: "gates", Short: "List every enrolled gate, worst first", Args: cobra.NoArgs}
	room := a.controlRoomFlags(gates)
	gates.RunE = func(command *cobra.Command, _ []string) error {
		var rows []control.Row
		if err := room.call(command.Context(), http.MethodGet, control.GatesPath, nil, &rows); err != nil {
			return err
		}
		return a.Print(rows, "%s", describeGates(rows))
	}
	command.AddCommand(
		gates,
		a.controlAction(control.HoldOpen, "PLACE|GATE", "Have gates open for any scan, and charge nothing"),
		a.controlAction(control.HoldShut, "PLACE|GATE", "Have gates refuse every scan"),
		a.controlAction(control.Resume, "PLACE|GATE", "Have gates work as usual again"),
		a.controlAction(control.RevokeGate, "GATE", "Shut a stolen gate, and take no journal from it"),
		a.controlAction(control.RevokePhone, "ADDRESS", "Have gates refuse the codes of a stolen phone"),
		a.controlAction(control.RevokePermit, "ADDRESS", "Have a rider pay at each entry, whatever permit she has"),
		a.controlAction(control.Restore, "GATE|ADDRESS", "Undo any of those"),
		a.controlAction(control.AddStaff, "NAME", "Print a new token for one of the staff, in place of any earlier"),
		a.controlAction(control.RemoveStaff, "NAME", "Take that token away"),
	)
	return command
}

func (a *app) controlRoomFlags(command *cobra.Command) *controlRoom {
	room := &controlRoom{app: a, readAgency: a.agencyFlag(command)}
	command.Flags().StringVar(&room.tokenFile, "token", "", "a `file` with your token, if you are of the staff")
	return room
}

func (a *app) controlAction(action control.Action, target, short string) *cobra.Command {
	command := &cobra.Command{Use: string(action) + " " + target, Short: short, Args: cobra.ExactArgs(1)}
	room := a.controlRoomFlags(command)
	span := control.DefaultHold
	if action == control.HoldOpen || action == control.HoldShut {
		command.Flags().DurationVar(&span, "for", span, "how long, unless they are resumed sooner")
	}
	var role control.Role
	if action == control.AddStaff {
		command.Flags().StringVar((*string)(&role), "role", "", "what the token is good for: control, clerk, inspector or provider (default: what the last of that name was, or else control)")
	}
	command.RunE = func(command *cobra.Command, args []string) error {
		if span < time.Second {
			return cli.Usagef("--for must be at least 1s")
		}
		body, _ := json.Marshal(control.Command{Action: action, Target: args[0], ForMs: span.Milliseconds(), Role: role}) // it is plain data
		var outcome control.Outcome
		if err := room.call(command.Context(), http.MethodPost, control.CommandPath, body, &outcome); err != nil {
			return err
		}
		text := "Done."
		if outcome.Gates > 0 {
			text = fmt.Sprintf("Done, for %s. `kestrel control gates` shows which have heard.", counted(uint64(outcome.Gates), "gate", "gates"))
		}
		return a.Print(outcome, "%s", cmp.Or(rpc.Plain(outcome.Token), text))
	}
	return command
}

func (r *controlRoom) client() (office.Client, error) {
	if r.tokenFile == "" {
		return officeIn(r.dir)
	}
	token, err := deploy.ReadToken(r.tokenFile)
	if err != nil {
		return office.Client{}, fmt.Errorf("reading --token: %w", err)
	} else if !strings.HasPrefix(token, control.TokenPrefix) { // so that no file can say who is shown the cluster's
		return office.Client{}, cli.Usagef("a token of the staff starts with %s", control.TokenPrefix)
	}
	_, agency, err := r.readAgency()
	return office.Client{Agency: agency, Token: token}, err
}

func (r *controlRoom) call(ctx context.Context, method, path string, body []byte, answer any) error {
	asker, err := r.client()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	if method == http.MethodGet {
		return asker.GetJSON(ctx, path, answer)
	}
	return asker.Call(ctx, method, path, bytes.NewReader(body), func(body io.Reader) error {
		return json.NewDecoder(io.LimitReader(body, maxOutcomeSize)).Decode(answer)
	})
}

func describeGates(rows []control.Row) table {
	lines := table{{"GATE", "PLACE", "STATE", "QUIET", "OPENED", "REFUSED", "AT RISK", ""}}
	for _, row := range rows {
		var faults []string
		if row.Held != gate.Normal {
			faults = append(faults, "held "+string(row.Held))
		}
		for _, fault := range row.Faults {
			faults = append(faults, strings.TrimSuffix(string(fault.Kind)+": "+fault.Detail, ": "))
		}
		quiet := (time.Duration(row.QuietMs) * time.Millisecond).Round(time.Second)
		lines.add(rpc.Plain(row.Name), rpc.Plain(row.Place), rpc.Plain(string(row.State)), quiet, row.Total.Opened, row.Total.Refusals(), row.AtRisk, rpc.Plain(strings.Join(faults, "; ")))
	}
	return lines
}
