package main

import (
	"crypto/rand"
	"encoding/hex"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/protocol"
)

func (a *app) keyCommand() *cobra.Command {
	var store wallet.Store
	command := &cobra.Command{
		Use: "key", Short: "Make and keep private keys", GroupID: groupWallet,
		Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	a.storeFlag(command, &store)
	command.AddCommand(
		a.addKeyCommand(&store, "new NAME", "Make a key", func() (seed wallet.Seed, err error) {
			_, err = rand.Read(seed[:])
			return seed, err
		}),
		a.addKeyCommand(&store, "import NAME", "Store a private key, read from standard input", a.readSeed),
		&cobra.Command{
			Use: "list", Short: "List the stored keys", Args: cobra.NoArgs,
			RunE: func(*cobra.Command, []string) error { return a.listKeys(&store) },
		},
		&cobra.Command{
			Use: "show NAME", Short: "Print a key's address", Args: cobra.ExactArgs(1), ValidArgsFunction: completeNames(1),
			RunE: func(_ *cobra.Command, args []string) error { return a.showKey(&store, args[0]) },
		},
		&cobra.Command{
			Use: "export NAME", Short: "Print a private key, unencrypted", Args: cobra.ExactArgs(1), ValidArgsFunction: completeNames(1),
			RunE: func(_ *cobra.Command, args []string) error {
				seed, err := store.Seed(args[0])
				if err != nil {
					return err
				}
				text := hex.EncodeToString(seed[:])
				return a.print(map[string]any{"key": protocol.NewSigner(seed).Key(), "seed": text}, "%s", text)
			},
		},
	)
	return command
}

func (a *app) addKeyCommand(store *wallet.Store, use, short string, source func() (wallet.Seed, error)) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(1), ValidArgsFunction: cobra.NoFileCompletions}
	encrypt := command.Flags().Bool("passphrase", false, "encrypt it with a passphrase, which is asked for (or set KESTREL_PASSPHRASE)")
	command.RunE = func(_ *cobra.Command, args []string) error {
		seed, err := source()
		var passphrase string
		if err == nil && *encrypt {
			passphrase, err = a.newPassphrase()
		}
		if err != nil {
			return err
		}
		stored, err := store.Add(args[0], seed, passphrase)
		if err != nil {
			return err
		}
		a.note("Saved in %s. Back it up: nothing else can move this account's money.", stored.Path)
		return a.print(stored, "%v", stored.Key)
	}
	return command
}

func (a *app) newPassphrase() (string, error) {
	first, err := a.passphrase("New passphrase")
	if err != nil {
		return "", err
	}
	second, err := a.passphrase("And again")
	if err == nil && (first == "" || first != second) {
		err = wallet.BadPassphrase.With("the two must be the same, and not empty")
	}
	return first, err
}

// readSeed keeps private keys off the command line, where other users could see them.
func (a *app) readSeed() (wallet.Seed, error) {
	const longest = 1 << 10
	var text string
	var err error
	if isTerminal(os.Stdin) {
		text, err = a.readSecret("Private key")
	} else {
		var read []byte
		read, err = io.ReadAll(io.LimitReader(os.Stdin, longest))
		text = string(read)
	}
	if err != nil {
		return wallet.Seed{}, err
	}
	return wallet.ParseSeed(text)
}

func (a *app) showKey(store *wallet.Store, name string) error {
	stored, err := store.Show(name)
	if signer, known := devkeys.Named(name); known && protocol.CodeOf(err) == wallet.UnknownName {
		a.note("Everyone has %s's key. It is for development chains only.", name)
		stored, err = wallet.Stored{Name: name, Key: signer.Key()}, nil
	}
	if err != nil {
		return err
	}
	return a.print(stored, "%v", stored.Key)
}

func (a *app) listKeys(store *wallet.Store) error {
	list, err := store.List()
	if err != nil {
		return err
	}
	a.note("Development chains also know %s.", strings.Join(devkeys.Names, ", "))
	rows := table{{"NAME", "ADDRESS", "PASSPHRASE"}}
	for _, stored := range list {
		rows.add(stored.Name, stored.Key, map[bool]string{true: "yes", false: "no"}[stored.Encrypted])
	}
	return a.print(map[string]any{"keys": list}, "%s", rows)
}
