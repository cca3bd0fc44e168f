package deploy

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAccountsThatAreSpooledComeBackAsListed(t *testing.T) {
	const rows = 40_000 // more than a spool buffers
	var opened, unopened protocol.Genesis
	var sheet strings.Builder
	sheet.WriteString("account,rollup,base\n")
	for n := range uint64(rows) {
		key := devkeys.Numbered(n).Key()
		base := protocol.Amount(rand.N(1000))
		list := &unopened
		rollup := ""
		if rand.N(10) > 0 {
			list = &opened
			opened.Balances = append(opened.Balances, protocol.Amount(n))
			rollup = protocol.Amount(n).String()
		}
		list.Keys = append(list.Keys, key)
		list.BaseBalances = append(list.BaseBalances, base)
		fmt.Fprintf(&sheet, "%v,%s,%v\n", key, rollup, base)
	}
	want := protocol.Genesis{Keys: slices.Concat(opened.Keys, unopened.Keys), BaseBalances: slices.Concat(opened.BaseBalances, unopened.BaseBalances), Balances: opened.Balances}
	want.StartOnVersion5(defaultFloat(&want))
	got, err := ReadAccounts(strings.NewReader(sheet.String()))
	if err != nil || !slices.Equal(got.Encode(), want.Encode()) {
		t.Errorf("the genesis differs, or: %v", err)
	}
}

func TestEachRepeatedAccountIsNamedWithItsLines(t *testing.T) {
	_, err := ReadAccounts(strings.NewReader("account,rollup,base\nalice,,1\nbob,1,1\nalice,1,1\nbob,1,1\nbob,,1\n"))
	for _, want := range []string{"line 4: .*on line 2 too", "line 5: .*on line 3 too", "line 6: .*on line 3 too"} {
		if !errors.Is(err, protocol.Malformed) || !regexp.MustCompile(want).MatchString(err.Error()) {
			t.Errorf("%v lacks %q", err, want)
		}
	}
	if _, err = ReadAccounts(strings.NewReader(fmt.Sprintf("account,rollup,base\n%v,,1\n", protocol.FloatKey))); err == nil {
		t.Error("the float is listed, and nothing is wrong")
	}
}

func TestKeysWhoseHashesAreAlikeAreNoRepeats(t *testing.T) {
	keys := make([]protocol.Key, 1<<19) // some 30 pairs have the same 32 bits
	for i := range keys {
		copy(keys[i][:], fmt.Sprint(i))
	}
	keys[500_000] = keys[7]
	var found []uint32
	for first, again := range repeats(keys) {
		found = append(found, first, again)
	}
	if !slices.Equal(found, []uint32{7, 500_000}) {
		t.Errorf("it finds %v", found)
	}
}

func TestAccountsThatCannotBeSpooledAreAnError(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	if _, err := ReadAccounts(strings.NewReader("account,rollup,base\nalice,1,1\n")); err == nil || !strings.Contains(err.Error(), "TMPDIR") {
		t.Errorf("it gives %v", err)
	}
}

func TestBlocksAreSizedSoThatEveryAccountCanBePaidWithinThreeHours(t *testing.T) {
	for accounts, want := range map[int]uint32{0: 40_960, 147_000_000: 40_960, 200_000_000: 57_344, 450_000_000: 126_976} {
		genesis := &protocol.Genesis{}
		Expect(genesis, accounts)
		space := CompleteSpace(genesis.Params.Space)
		blocks := protocol.Height(accounts)/protocol.Height(space.Exits) + 1 + protocol.DefaultDeadline + 2*protocol.FinalityDepth
		if took := time.Duration(blocks) * protocol.DefaultBlockTime; space.Exits != want || space.Claims <= want || space.Claims > protocol.MaxShare || took > 3*time.Hour {
			t.Errorf("%d accounts get %d exits and %d claims a block, and take %v", accounts, space.Exits, space.Claims, took)
		}
	}
	if CompleteSpace(protocol.Space{}) != protocol.DefaultSpace {
		t.Error("a small chain's space is not the default")
	}
}
