package deploy

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestFeeSettings(t *testing.T) {
	treasury := protocol.NewSigner([32]byte{7}).Key()
	for name, c := range map[string]struct {
		settings    FeeSettings
		development bool
		want        protocol.Fees
		code        protocol.Code
	}{
		"development is free": {development: true},
		"production is not":   {want: protocol.Fees{Flat: 1, Opening: 100, GapBond: 100}},
		"one is changed":      {settings: FeeSettings{OpeningFee: "2.50"}, want: protocol.Fees{Flat: 1, Opening: 250, GapBond: 100}},
		"development charges": {settings: FeeSettings{Fee: "0.03", Account: treasury.String()}, development: true, want: protocol.Fees{Flat: 3, Account: treasury}},
		"all are 0":           {settings: FeeSettings{Fee: "0", OpeningFee: "0", GapBond: "0"}, code: protocol.Malformed},
		"no address":          {settings: FeeSettings{Account: "nobody"}, code: protocol.BadAddress},
	} {
		got, err := c.settings.Parse(c.development)
		if protocol.CodeOf(err) != c.code || err == nil && got != c.want {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func productionGenesis(fees protocol.Fees) *protocol.Genesis {
	return &protocol.Genesis{
		Params:       protocol.Params{Fees: fees},
		Keys:         []protocol.Key{protocol.NewSigner([32]byte{1}).Key()},
		Balances:     []protocol.Amount{100},
		BaseBalances: []protocol.Amount{100},
	}
}

func TestInitMakesAFeeAccountOnlyIfOneIsNeeded(t *testing.T) {
	genesis := productionGenesis(protocol.Fees{})
	file, err := Init(t.TempDir(), loopback(), genesis)
	if err != nil {
		t.Fatal(err)
	}
	text, err := ReadToken(file.secretPath(Base, feeKeyFile))
	if err != nil {
		t.Fatal(err)
	}
	seed, err := protocol.ParseHash(text)
	if err != nil {
		t.Fatal(err)
	}
	want := protocol.Fees{Account: protocol.NewSigner(seed).Key(), Flat: 1, Opening: 100, GapBond: 100}
	if genesis.Params.Fees != want || want.Account == genesis.Params.Sequencer {
		t.Errorf("the fees are %+v, want %+v", genesis.Params.Fees, want)
	}

	named := productionGenesis(protocol.Fees{Account: protocol.NewSigner([32]byte{7}).Key()})
	for _, genesis := range []*protocol.Genesis{named, devkeys.Genesis(100, 100)} {
		account := genesis.Params.Fees.Account
		file, err := Init(t.TempDir(), loopback(), genesis)
		if err != nil {
			t.Fatal(err)
		}
		_, err = os.Stat(file.FeeKeyPath())
		if !errors.Is(err, fs.ErrNotExist) || genesis.Params.Fees.Account != account {
			t.Errorf("Init made a fee account for %+v", genesis.Params)
		}
	}
}

func TestInitRefusesAProductionChainWithAFeeOfZero(t *testing.T) {
	for _, fees := range []protocol.Fees{{Opening: 1, GapBond: 1}, {Flat: 1, GapBond: 1}, {Flat: 1, Opening: 1}} {
		_, err := Init(t.TempDir(), loopback(), productionGenesis(fees))
		if !errors.Is(err, protocol.Malformed) {
			t.Errorf("%+v: got %v", fees, err)
		}
	}
}
