package test

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// newRealWorld has no well-known key, so its cold key is a file.
func newRealWorld(t *testing.T, config devnet.Config, targets ...string) *world {
	config.Production = true
	config.Genesis = &protocol.Genesis{
		Params:       protocol.Params{BlockTime: testBlockTime},
		Keys:         []protocol.Key{protocol.NewSigner([32]byte{1}).Key()},
		BaseBalances: []protocol.Amount{startBase},
	}
	return newWorld(t, config, targets...)
}

func (w *world) keyIn(path string) protocol.Key {
	w.Helper()
	signer, err := deploy.NewestKey(path)
	w.must(err)
	return signer.Key()
}

func TestOnlyThePresentColdKeyAppoints(t *testing.T) {
	s := newRealWorld(t, devnet.Config{}, "base").shell() // the operator's nodes are all down
	file := s.net.File()
	first := filepath.Join(t.TempDir(), "first.key")
	second := filepath.Join(t.TempDir(), "second.key")
	s.must(os.Rename(file.ColdKeyPath(), first))
	genesisKeys := readFile(t, file.SequencerKeyPath())

	s.check(s.run("appoint").State == "unchanged", "an appointment that nobody asked for")
	s.fails(1, protocol.BadKey, "appoint --new-sequencer-key")
	s.fails(1, protocol.BadKey, "appoint --new-sequencer-key --cold-key %s", file.SequencerKeyPath())
	s.fails(1, protocol.BadKey, "appoint --cold-key %s --new-cold-key %s", first, file.SequencerKeyPath())
	s.fails(1, cli.CodeFailed, "appoint --cold-key %s --new-cold-key %s/unmounted/cold.key", first, t.TempDir())
	s.fails(1, protocol.Malformed, "appoint %s", file.GenesisPath())
	s.check(readFile(t, file.SequencerKeyPath()) == genesisKeys && s.chainState().Mandate.Epoch == 1, "a refusal that had an effect")

	s.must(os.Remove(file.AdminTokenPath(deploy.Base)))
	for _, want := range []string{"final", "unchanged"} {
		s.check(s.run("appoint --cold-key %s --new-cold-key %s", first, second).State == want, "other than "+want)
	}
	s.fails(1, protocol.BadKey, "appoint --new-sequencer-key --cold-key %s", first)
	s.must(os.Remove(file.SequencerKeyPath())) // it is lost
	s.run("appoint --new-sequencer-key --cold-key %s", second)
	final := s.chainState().FinalMandate
	s.check(final.Epoch == 3 && final.Owner == s.keyIn(second) && final.Sequencer == s.keyIn(file.SequencerKeyPath()), final)
	s.do("start", "operator")
	s.until("a batch under the new key", func() bool { return s.tip().Inbox.Batch.Number > 0 })
}

func TestTheFirstAppointmentMakesAColdKey(t *testing.T) {
	s := newRealWorld(t, devnet.Config{Ownerless: true, Base: 1, Sequencers: 1, Gateways: 1, Followers: 1}).shell()
	file := s.net.File()
	s.says("status", "orders are off", "kestrel appoint --upgrade")
	s.says("upgrade finalize", "Every node runs this release")
	s.says("appoint", "The appointment is final", "The cold key is "+file.ColdKeyPath())
	s.check(s.chainState().FinalMandate.Version5From != protocol.Never, "a first appointment that is no upgrade")
	s.says("status", s.keyIn(file.ColdKeyPath()).String(), s.net.Params().Sequencer.String())
}

func TestAnAppointmentOutlivesInterruptionsAndReorgs(t *testing.T) {
	genesis := testGenesis()
	genesis.Params.BlockTime = 10 * testBlockTime // so that a reorg can still reach what the test has just seen
	s := newWorld(t, devnet.Config{Genesis: genesis}, "base").shell()
	s.run("mine 50")
	untilTaken := func() { s.until("the appointment", func() bool { return s.chainState().Mandate.Epoch == 2 }) }
	undo := func() {
		undone, err := s.base.Reorg(s.ctx, deepReorg)
		s.must(err)
		s.check(undone.Orphaned == 1, undone)
	}

	first := s.start("appoint --new-sequencer-key")
	untilTaken()
	s.fails(1, protocol.DirectoryInUse, "appoint --new-sequencer-key")
	s.must(first.process.Process.Signal(os.Interrupt))
	first.wantStatus(cli.ExitUnknown)
	undo()

	second := s.start("appoint --new-sequencer-key")
	untilTaken()
	undo()
	untilTaken()
	s.run("mine %d", protocol.FinalityDepth)
	second.next("its end", func(line answer) bool { return line.State == "final" })
	keys, err := s.net.File().SequencerSigners()
	s.must(err)
	state := s.chainState()
	s.check(len(keys) == 2 && state.Mandate.Epoch == 2 && state.FinalMandate.Sequencer == keys[1].Key(), state)
}

func TestTheColdKeyIsInNoMachinesFolder(t *testing.T) {
	s := emptyWorld(t).laptop()
	dir := t.TempDir()
	cold := filepath.Join(dir, "secrets", "cold.key")
	s.says("init --topology "+s.exampleTopology()+" --dir "+dir, "The cold key is "+cold)
	s.must(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && path != cold {
			s.check(!strings.Contains(readFile(t, path), strings.TrimSpace(readFile(t, cold))), "a copy in "+path)
		}
		return err
	}))
}
