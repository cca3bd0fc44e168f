package bench

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	accountsFile = "accounts.csv"
	// Addresses are slow to spell, so every core takes a share of each round.
	addressesPerRound, addressesPerJob = 1 << 16, 1 << 10
)

// Prepare writes a workload's accounts into out, and returns the arguments with
// which `kestrel init` makes a cluster that the workload can be played against.
func Prepare(dir, out string) (arguments string, err error) {
	w, err := workload.Load(dir)
	if err != nil {
		return "", fmt.Errorf("loading the workload: %w", err)
	}
	if err := os.MkdirAll(out, 0o755); err != nil {
		return "", fmt.Errorf("making the output directory: %w", err)
	}
	err = writeCSV(out, accountsFile, "account,rollup,base", func(out *bufio.Writer) {
		if w.ByDeposit {
			genesis := w.FundersGenesis()
			writeAddresses(out, genesis.Keys[1:], fmt.Sprintf(",,%v\n", genesis.BaseBalances[1]))
			return
		}
		genesis := w.Genesis(parallel.EveryCore())
		writeAddresses(out, genesis.Keys[:w.Accounts], fmt.Sprintf(",%v,%v\n", w.Balance, w.BaseBalance))
		writeAddresses(out, genesis.Keys[len(genesis.Balances):], fmt.Sprintf(",,%v\n", w.BaseBalance))
	})
	arguments = fmt.Sprintf("--development --accounts %s --block-time %v --deadline %d", filepath.Join(out, accountsFile), w.BlockTime(), w.Deadline)
	arguments += fmt.Sprint(" --float ", w.Float)
	if w.Peak != 0 {
		arguments += fmt.Sprint(" --peak ", w.Peak)
	}
	if fees := w.Fees(); fees.Charged() {
		arguments += fmt.Sprintf(" --fee %v --opening-fee %v --fee-account %v", fees.Flat, fees.Opening, fees.Account)
	}
	return arguments, err
}

// writeAddresses writes a line for each key, which ends with rest.
func writeAddresses(out *bufio.Writer, keys []protocol.Key, rest string) {
	for round := range slices.Chunk(keys, addressesPerRound) {
		lines := make([]string, len(round))
		parallel.EveryCore().Chunks(len(round), addressesPerJob, func(from, to int) {
			for i := from; i < to; i++ {
				lines[i] = round[i].String() + rest
			}
		})
		for _, line := range lines {
			out.WriteString(line)
		}
	}
}
