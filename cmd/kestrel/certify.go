package main

import (
	"fmt"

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
Copy the file to the node's machine, and start or restart the node.`,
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
			if err := file.Certify(name, hosts...); err != nil {
				return fmt.Errorf("certifying %v: %w", name, err)
			}
			path := file.CertificatePath(name)
			return a.Print(map[string]any{"node": name.String(), "path": path}, "Wrote %s. Only %v should have it.", path, name)
		},
	}
	command.Flags().StringSliceVar(&hosts, "host", nil, "further `names` or IP addresses under which the public reaches it")
	return command
}
