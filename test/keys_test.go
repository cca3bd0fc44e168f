package test

import (
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/protocol"
)

// backupWords are from BIP-39's test vectors.
const backupWords = "legal winner thank year wave sausage worth useful legal winner thank yellow"

// mistype changes one character to another that could stand in its place.
func mistype(address string, place int) string {
	wrong := "a"
	if address[place] == 'a' {
		wrong = "c"
	}
	return address[:place] + wrong + address[place+1:]
}

// reading returns a shell whose commands find a text on their standard input.
func (s shell) reading(input string) shell {
	s.input = input
	return s
}

func (s shell) writeFile(name, content string) string {
	s.Helper()
	path := filepath.Join(s.TempDir(), name)
	s.must(os.WriteFile(path, []byte(content), 0o600))
	return path
}

// Package test tries every typo. This shows that each way in goes through that check.
func TestATypoInAnAddressMovesNoMoney(t *testing.T) {
	s := newWorld(t, devnet.Config{}, "base").shell()
	bob := s.run("key show bob").Key
	commands := []string{"transfer alice %s 500", "deposit alice 500 --to %s", "force pay alice %s 500", "force burn alice 500 --to %s", "sweep alice %s", "balance %s"}
	for i, command := range commands {
		s.fails(1, "bad_address", command, mistype(bob, len(bob)-1-11*i))
	}
	s.fails(1, "bad_address", "transfer alice %s 500", mistype(bob, 0))
	s.fails(1, "bad_address", "transfer alice %s 500", bob[:30])
	s.fails(1, "bad_address", "transfer alice %x 500", [protocol.KeySize]byte(s.bob.Key()))

	accounts := s.writeFile("accounts.csv", "account,rollup,base\n"+mistype(bob, 20)+",1,1\n")
	s.laptop().fails(1, "bad_address", "init --development --accounts %s", accounts)
	s.laptop().fails(1, "bad_address", "init --development --fee 0.01 --fee-account %s", mistype(bob, 20))

	url := rpc.URL(s.net.File().Base[0].API) + "/kestrel.v1.BaseService/GetExit"
	response, err := http.Post(url, "application/json", strings.NewReader(`{"key": "`+mistype(bob, 20)+`"}`))
	s.must(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	s.must(err)
	s.check(response.StatusCode == http.StatusBadRequest && strings.Contains(string(body), "bad_address"), string(body))

	s.run("transfer alice %s 1", strings.ToUpper(bob))
	s.wantBase(s.alice, startBase-1_00)
	s.wantBase(s.bob, startBase+1_00)
	s.check(s.tip().Queue.Length == 0, "something in the queue")
}

func TestATypoInABackupOpensNoWallet(t *testing.T) {
	s := newWorld(t, devnet.Config{}, "base").shell()
	for _, typo := range []string{
		strings.Replace(backupWords, "sausage", "sausge", 1),
		strings.Replace(backupWords, "wave", "save", 1),
		strings.Replace(backupWords, "year wave", "wave year", 1),
		strings.Replace(backupWords, "worth ", "", 1),
	} {
		s.reading(typo).fails(1, "bad_words", "key restore mine")
	}
	s.fails(2, "usage", "key restore mine %s", backupWords)
	s.check(len(s.run("key list").Keys) == 0, "a stored key")

	// This one passes the checksum, as one in 16 does, and only the chain can tell.
	s.reading(backupWords).run("key restore mine")
	s.run("transfer alice mine 5")
	s.reading(strings.Replace(backupWords, "wave", "wage", 1)).run("key restore wrong")
	s.fails(1, protocol.NotFound, "key phones wrong")
	s.wantPhones("mine", map[int]protocol.Amount{0: 5_00})
}

// wantPhones checks what `kestrel key phones` lists: each phone's number and base balance.
func (s shell) wantPhones(name string, want map[int]protocol.Amount) {
	s.Helper()
	got := map[int]protocol.Amount{}
	s.until("a base node to answer in time", func() bool {
		command := s.command("key phones %s --json", name)
		output, err := command.Output()
		if command.ProcessState.ExitCode() == 3 {
			return false
		}
		s.must(err)
		var listed struct {
			Phones []struct {
				Phone   int
				Balance struct{ Base *protocol.Amount }
			}
		}
		s.must(json.Unmarshal(output, &listed))
		for _, phone := range listed.Phones {
			if phone.Balance.Base == nil {
				return false
			}
			got[phone.Phone] = *phone.Balance.Base
		}
		return true
	})
	s.check(maps.Equal(got, want), got)
}

func TestWordsRestoreEveryPhone(t *testing.T) {
	s := newWorld(t, devnet.Config{}, "base").shell()
	made := s.run("key new me")
	s.check(len(strings.Fields(made.Words)) == 12 && s.run("key backup me").Words == made.Words, made)
	s.says("key new other", "Write these words down", "12. ")

	// Money goes to no phone that is more than 20 numbers past the last one that a search finds.
	s.fails(1, "unknown_name", "transfer alice me:39 1")
	s.run("transfer alice me:19 1")
	s.fails(1, "unknown_name", "transfer alice me:40 1")
	s.run("deposit alice 2 --to me:39")

	elsewhere := s.shell()
	page := s.writeFile("backup.html", `<script type="application/json" id="kestrel-backup">{"version":1,"words":"`+made.Words+`"}</script>`)
	s.check(elsewhere.run("key restore first %s", page).Key == made.Key, "another key")
	restored := elsewhere.reading(made.Words).run("key restore later --phone 19")
	s.check(restored.Key == s.run("key show me:19").Key && restored.Key != made.Key, restored)
	elsewhere.wantPhones("first", map[int]protocol.Amount{19: 1_00, 39: 0})
	elsewhere.run("transfer later bob 1")
	s.wantBase(s.bob, startBase+1_00)
}

// Whatever numbers the wallet allows, no reorg may put a phone with money out of a search's reach.
func TestAPhoneIsFoundThoughAReorgEmptiesThoseBeforeIt(t *testing.T) {
	s := newWorld(t, devnet.Config{}, "base").shell()
	s.run("key new me")
	s.run("transfer alice me:19 1")
	s.run("transfer alice me:39 1")
	s.run("transfer alice me:59 1")
	s.fails(1, "unknown_name", "transfer alice me:60 1")

	// This seed is as a reorg would leave that one, if it mined only the last transfer again.
	s.run("key new other")
	s.run("transfer bob %s 1", s.run("key show other:59").Key)
	s.wantPhones("other", map[int]protocol.Amount{59: 1_00})

	// An account on the rollup lasts, so a search can go on from there.
	s.run("deposit carol 1 --to me:59")
	s.skipTo(s.tip().Height + protocol.MinDeadline + protocol.FinalityDepth)
	s.moneyOf("me:59")
	s.run("transfer bob me:79 1")
}

// losePhone gives phone 0 of a new seed 30.00 on the rollup and 20.00 on the base chain. It
// returns a shell on another machine, where that seed has been restored as mine.
func losePhone(w *world) shell {
	phone := w.shell()
	words := phone.run("key new me").Words
	phone.run("transfer alice me 20")
	phone.run("deposit alice 30 --to me --wait=posted")
	replacement := w.shell()
	replacement.reading(words).run("key restore mine --phone 1")
	return replacement
}

// A sweep to a new phone begins with such a burn, and may be stopped before it claims.
func TestAPhoneThatHasOnlyABurnIsFound(t *testing.T) {
	s := losePhone(newWorld(t, devnet.Config{}))
	s.run("withdraw mine:0 all --to mine --wait=final")
	s.wantPhones("mine", map[int]protocol.Amount{0: 20_00, 1: 0})
}

// money is what a key has on each layer.
type money struct{ rollup, base protocol.Amount }

// moneyOf waits until a base node has executed all that is posted, and then asks it.
func (s shell) moneyOf(who string) money {
	s.Helper()
	key, err := protocol.ParseKey(s.run("key show %s", who).Key)
	s.must(err)
	posted := s.tip().Height
	s.skipTo(posted + protocol.FinalityDepth)
	var rollup client.RollupAccount
	s.until("the base node to execute", func() bool {
		rollup, err = s.base.RollupAccount(s.ctx, key)
		s.must(err)
		return rollup.Height >= posted
	})
	base, err := s.base.Accounts(s.ctx, key)
	s.must(err)
	return money{rollup: rollup.Leaf.Balance, base: base[0].Balance}
}

func (s shell) wantMoney(who string, want money) {
	s.Helper()
	got := s.moneyOf(who)
	if got != want {
		s.Errorf("%s has %v and %v; want %v and %v", who, got.rollup, got.base, want.rollup, want.base)
	}
}

func TestALostPhonesMoneyMovesToAPhoneInUse(t *testing.T) {
	s := losePhone(newWorld(t, devnet.Config{}))
	s.run("deposit bob 1 --to mine --wait=posted")
	s.run("withdraw mine:0 4 --wait=posted") // the lost phone never claimed this
	s.run("deposit carol 7 --to mine:0")     // nor saw this arrive
	s.wantPhones("mine", map[int]protocol.Amount{0: 20_00, 1: 0})
	s.fails(1, protocol.Malformed, "sweep mine mine:1")

	s.check(s.run("sweep mine:0 mine").Complete, "an unfinished sweep")
	s.wantMoney("mine:0", money{})
	// The last deposit is paid over if it was credited in time, and otherwise comes out by the exit.
	moved := s.moneyOf("mine")
	s.check(moved == money{rollup: 34_00, base: 24_00} || moved == money{rollup: 27_00, base: 31_00}, moved)
}

func TestALostPhonesMoneyMovesToANewPhone(t *testing.T) {
	genesis := testGenesis()
	genesis.Params.Fees = protocol.Fees{Account: unlisted(0).Key(), Flat: 1, Opening: 1_00}
	s := losePhone(newWorld(t, devnet.Config{Genesis: genesis}))

	// A thief finds nothing to spend, long before the sweep is over. It is stopped there, and run again.
	first := s.start("sweep mine:0 mine")
	first.step("burn")
	s.must(first.process.Process.Kill())
	s.fails(1, protocol.InsufficientFunds, "pay mine:0 bob 0.01")
	s.fails(1, protocol.InsufficientFunds, "transfer mine:0 bob 0.01")

	s.check(s.run("sweep mine:0 mine").Complete, "an unfinished sweep")
	s.wantMoney("mine:0", money{})
	s.wantMoney("mine", money{base: 50_00 - 1_01})
}

func TestALostPhonesMoneyMovesWithNoOperator(t *testing.T) {
	s := losePhone(newWorld(t, devnet.Config{}))
	s.do("kill", "operator")
	s.do("kill", "follower")
	s.check(s.run("sweep mine:0 %v", s.bob.Key()).Complete, "an unfinished sweep")
	s.wantMoney("mine:0", money{})
	s.wantBase(s.bob, startBase+50_00)
}
