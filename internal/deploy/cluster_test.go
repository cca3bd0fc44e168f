package deploy

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	"github.com/kestrel-transit/kestrel/protocol"
)

func loopback() Layout {
	sizes := Sizes{3, 3, 2, 2}
	var addresses []string
	for i := range sizes.Listeners() {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", 7400+i))
	}
	return sizes.Layout(addresses)
}

func TestInitWritesOneChainAndKeepsIt(t *testing.T) {
	dir := t.TempDir()
	if _, err := Init(dir, loopback(), devkeys.Genesis(100, 100)); err != nil {
		t.Fatal(err)
	}
	if _, err := Init(dir, loopback(), devkeys.Genesis(1, 1)); !errors.Is(err, protocol.DirectoryInUse) {
		t.Fatalf("a second Init returned %v", err)
	}

	file, err := Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	genesis, err := node.LoadGenesis(file.GenesisPath())
	if err != nil || genesis.Chain != file.Chain || genesis.Balances[0] != 100 {
		t.Fatalf("the genesis is not the first one: %v", err)
	}
	if signer, err := file.SequencerSigner(); err != nil || signer.Key() != genesis.Params.Sequencer {
		t.Fatalf("the sequencer's key is not the one in the genesis: %v", err)
	}
	for _, path := range []string{
		file.secretPath(Sequencer, sequencerKeyFile), file.AdminTokenPath(Base), file.AdminTokenPath(Operator),
		file.secretPath(Base, authorityKeyFile), file.secretPath(Operator, authorityKeyFile), file.CertificatePath(pki.Name{Role: Gateway}),
	} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s is not private: %v", path, err)
		}
	}
}

func TestInitRefusesWhatIsUnsafe(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*Layout, *protocol.Genesis)
		want  protocol.Code
	}{
		"a short deadline":    {func(_ *Layout, g *protocol.Genesis) { g.Params.Deadline = 191 }, protocol.Malformed},
		"an even group":       {func(l *Layout, _ *protocol.Genesis) { l.Base = l.Base[:2] }, protocol.Malformed},
		"a shared address":    {func(l *Layout, _ *protocol.Genesis) { l.Gateways[0] = l.Base[0].Peer }, protocol.Malformed},
		"a wildcard address":  {func(l *Layout, _ *protocol.Genesis) { l.Gateways[0] = "0.0.0.0:80" }, protocol.Malformed},
		"a key listed twice":  {func(_ *Layout, g *protocol.Genesis) { g.Keys[1] = g.Keys[0] }, protocol.Malformed},
		"a small-order key":   {func(_ *Layout, g *protocol.Genesis) { g.Keys[0] = protocol.Key{1} }, protocol.BadKey},
		"too much money":      {func(_ *Layout, g *protocol.Genesis) { g.Balances[0] = 1<<64 - 1 }, protocol.Overflow},
		"alice in production": {func(_ *Layout, g *protocol.Genesis) { g.Params.Development = false }, protocol.BadKey},
	} {
		dir := t.TempDir()
		layout := loopback()
		genesis := devkeys.Genesis(100, 100)
		c.spoil(&layout, genesis)
		if _, err := Init(dir, layout, genesis); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
		if left, _ := os.ReadDir(dir); len(left) > 0 {
			t.Errorf("%s: left %v behind", name, left)
		}
	}
}

func TestReadAccountsPutsOpenOnesFirst(t *testing.T) {
	key := devkeys.Numbered(7).Key()
	genesis, err := ReadAccounts(strings.NewReader("account,rollup,base\nalice,,3\n" + key.String() + ",2.75,\n"))
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(genesis.Keys[:2], []protocol.Key{key, protocol.FloatKey}) ||
		!slices.Equal(genesis.Balances, []protocol.Amount{275, 5}) || !slices.Equal(genesis.BaseBalances, []protocol.Amount{0, 0, 300}) {
		t.Errorf("read %+v", genesis)
	}
	_, err = ReadAccounts(strings.NewReader("account,rollup,base\nalice,1,1\nbob,-1,1\n"))
	if !errors.Is(err, protocol.Malformed) || !strings.Contains(err.Error(), "line 3") {
		t.Errorf("a negative balance gave %v", err)
	}
}
