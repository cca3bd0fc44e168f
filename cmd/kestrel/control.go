package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/office"
	"github.com/kestrel-transit/kestrel/internal/office/control"
	"github.com/kestrel-transit/kestrel/internal/rpc"
)

var errNoOffice = errors.New("the cluster has no office")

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

func (a *app) controlCommand() *cobra.Command {
	command := &cobra.Command{Use: "control", Short: "Watch the agency's gates", GroupID: groupAgency}
	command.AddCommand(&cobra.Command{
		Use: "gates", Short: "List every enrolled gate, worst first", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			asker, err := officeIn(a.dir)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), answerTimeout)
			defer cancel()
			var rows []control.Row
			if err := asker.GetJSON(ctx, control.GatesPath, &rows); err != nil {
				return err // as it is: it names the office
			}
			return a.Print(rows, "%s", describeGates(rows))
		},
	})
	return command
}

func describeGates(rows []control.Row) table {
	lines := table{{"GATE", "PLACE", "STATE", "QUIET", "OPENED", "REFUSED", "AT RISK", ""}}
	for _, row := range rows {
		var faults []string
		for _, fault := range row.Faults {
			faults = append(faults, strings.TrimSuffix(string(fault.Kind)+": "+fault.Detail, ": "))
		}
		quiet := (time.Duration(row.QuietMs) * time.Millisecond).Round(time.Second)
		lines.add(rpc.Plain(row.Name), rpc.Plain(row.Place), rpc.Plain(string(row.State)), quiet, row.Total.Opened, row.Total.Refusals(), row.AtRisk, rpc.Plain(strings.Join(faults, "; ")))
	}
	return lines
}
