package main

import (
	"crypto/ecdsa"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"runtime"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// gasLimit is so high that a block's size binds first, and the base fee only falls.
const gasLimit = 4_000_000_000

// weiPerCent makes a cent more than the fees of 40 million transfers, so
// fees never show in an account's whole cents.
var weiPerCent = new(big.Int).Exp(big.NewInt(10), big.NewInt(21), nil)

func wei(cents int64) *big.Int { return new(big.Int).Mul(big.NewInt(cents), weiPerCent) }

// A wallet is a workload's account as Ethereum knows it. Anybody can work out its key.
type wallet struct {
	account int32
	key     *ecdsa.PrivateKey
	address common.Address
}

func newWallet(account int32) wallet {
	seed := sha256.Sum256(fmt.Appendf(nil, "kestrel peer account %d", account))
	key := crypto.ToECDSAUnsafe(seed[:])
	return wallet{account: account, key: key, address: crypto.PubkeyToAddress(key.PublicKey)}
}

// fundGenesis copies a genesis file, adding the workload's accounts and raising the gas limit.
func fundGenesis(in io.Reader, out io.Writer, w *workload) error {
	var genesis map[string]any
	decoder := json.NewDecoder(in)
	decoder.UseNumber()
	if err := decoder.Decode(&genesis); err != nil {
		return fmt.Errorf("the genesis: %w", err)
	}
	funded, ok := genesis["alloc"].(map[string]any)
	if !ok {
		return errors.New("the genesis has no alloc")
	}
	genesis["gasLimit"] = fmt.Sprint(gasLimit)
	addresses := make([]string, w.Accounts)
	inParallel(w.Accounts, func(i int) { addresses[i] = newWallet(int32(i)).address.Hex() })
	funds := struct {
		Balance string `json:"balance"`
	}{wei(w.Balance).String()}
	for _, address := range addresses {
		funded[address] = &funds
	}
	return json.NewEncoder(out).Encode(genesis)
}

// inParallel calls do for 0 to count-1, on all cores.
func inParallel(count int, do func(int)) {
	var workers sync.WaitGroup
	cores := runtime.GOMAXPROCS(0)
	for first := range cores {
		workers.Go(func() {
			for i := first; i < count; i += cores {
				do(i)
			}
		})
	}
	workers.Wait()
}
