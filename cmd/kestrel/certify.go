package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
)

func (a *app) certifyCommand() *cobra.Command {
	var hosts []string
	command := &cobra.Command{
		Use:     "certify ROLE:N",
		Short:   "Issue a certificate for a new node, or renew one",
		GroupID: groupOperator,
		Long: `Certify writes a certificate and a new key for a node that cluster.json lists. It
needs the authority.pem of that node's party: secrets/base or secrets/operator.
Copy the file to the node's machine, and start or restart the node.

The new certificate keeps the names of the one that it overwrites. To drop a name,
delete that file first, and give the others with --host.`,
		Example: "  kestrel certify sequencer:3\n  kestrel certify gateway:0 --host gates.example.org",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			name, valid := pki.ParseName(args[0])
			if !valid {
				return cli.Usagef("%q is not a node such as sequencer:3", args[0])
			}
			file, err := deploy.Load(a.dir)
			if err != nil {
				return err // as it is: it names the cluster file, and the remedy
			}
			path := file.CertificatePath(name)
			kept, err := pki.HostsOf(path, name)
			if err != nil {
				return fmt.Errorf("finding the names to keep: %w", err)
			}
			if err := file.Certify(name, append(kept, hosts...)...); err != nil {
				return fmt.Errorf("certifying %v: %w", name, err)
			}
			certified, err := pki.HostsOf(path, name)
			if err != nil {
				return fmt.Errorf("reading back %s: %w", path, err)
			}
			return a.Print(map[string]any{"node": name.String(), "path": path, "hosts": certified},
				"Wrote %s, which is good for %s and no other name. Only %v should have it.", path, strings.Join(certified, ", "), name)
		},
	}
	command.Flags().StringSliceVar(&hosts, "host", nil, "further `names` or IP addresses under which the public reaches it")
	return command
}
