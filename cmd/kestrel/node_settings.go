package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/kit/settings"
)

const settingsHelp = `Every flag can also be a variable, such as KESTREL_LOG_LEVEL=debug, or a line such
as log-level = "debug" in the role's table of the config file. The command line
overrides the environment, and the environment overrides the file.`

// diskReserveFlag describes the machine, so it holds for the nodes that `kestrel up` starts too.
const diskReserveFlag = "disk-reserve"

// configurable lets every flag of a role's command come from the environment or
// the config file.
func (a *app) configurable(command *cobra.Command) *cobra.Command {
	flags := command.Flags()
	serve := command.RunE
	path := flags.String("config", "", "the config `file` (default: "+settings.FileName+" in --dir, if it exists)")
	flags.VisitAll(func(flag *pflag.Flag) {
		if !flag.Hidden {
			settings.Offer(flags, flag.Name)
		}
	})
	// It shows which source set each value. It is off because the node then does not start. Turn it on to check a
	// configuration. Nothing was measured (journal/decisions/022).
	show := flags.Bool("show-settings", false, "print each setting and where it came from, and start nothing")
	command.Long += "\n\n" + settingsHelp

	command.PersistentPreRunE = func(_ *cobra.Command, args []string) error {
		if len(args) > 0 {
			_ = flags.Set("node", args[0]) // it takes any text
		}
		// A supervised node inherits the variables of `kestrel up`. All but two are meant for other commands.
		inherited := flags
		if supervised, _ := flags.GetBool("supervised"); supervised {
			inherited = pflag.NewFlagSet("inherited", pflag.ContinueOnError)
			inherited.AddFlag(flags.Lookup(libraryCryptoFlag))
			if reserve := flags.Lookup(diskReserveFlag); reserve != nil {
				inherited.AddFlag(reserve)
			}
		}
		if err := settings.FromEnvironment(inherited); err != nil {
			return err // as it is: it names the variable
		}
		return a.readConfig(command, *path)
	}
	command.RunE = func(command *cobra.Command, args []string) error {
		if *show {
			return a.showSettings(flags)
		}
		return serve(command, args)
	}
	return command
}

func (a *app) readConfig(command *cobra.Command, given string) error {
	path := cmp.Or(given, filepath.Join(a.dir, settings.FileName))
	config, err := settings.Read(path, deploy.RolesAndOffice)
	if errors.Is(err, fs.ErrNotExist) && given == "" {
		return nil
	} else if err != nil {
		return err // as it is: it names the config file
	}
	if err := applyTable(command.Flags(), config[command.Name()]); err != nil {
		return fmt.Errorf("%s: [%s]: %w", path, command.Name(), err)
	}
	return nil
}

func applyTable(flags *pflag.FlagSet, table settings.Table) error {
	if table["dir"] != nil || table["config"] != nil {
		return errors.New("dir and config say where the config file is, so they cannot be in it")
	}
	return settings.FromTable(flags, table)
}

// checkSettings returns what a node of a role would say against a table in its config file.
func checkSettings(role string, table settings.Table) error {
	command, _, err := new(app).root().Find([]string{role})
	if err != nil {
		return fmt.Errorf("finding the command of the role %s: %w", role, err)
	}
	if err := command.ParseFlags(nil); err != nil { // takes in the global flags
		return fmt.Errorf("preparing the flags of the role %s: %w", role, err)
	}
	cli.ReadDecimal(command)
	flags := command.Flags()
	if err := cmp.Or(applyTable(flags, table), command.ValidateFlagGroups()); err != nil {
		return err
	}
	if workers, err := flags.GetInt("workers"); err == nil && workers < 1 {
		return fmt.Errorf("workers must be at least 1, and not %d", workers)
	}
	if command.PreRunE != nil {
		return command.PreRunE(command, nil)
	}
	return nil
}

func (a *app) showSettings(flags *pflag.FlagSet) error {
	type setting struct {
		Value string `json:"value"`
		From  string `json:"from"`
	}
	all := map[string]setting{}
	rows := table{{"SETTING", "VALUE", "FROM"}}
	for _, flag := range settings.Offered(flags) {
		found := setting{flag.Value.String(), settings.OriginOf(flag).String()}
		all[flag.Name] = found
		rows.add(flag.Name, cmp.Or(found.Value, "-"), found.From)
	}
	return a.Print(all, "%s", rows)
}
