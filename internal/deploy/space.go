package deploy

import (
	"cmp"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// massExit is how long it may take to queue an exit of every account. With the default deadline all are
	// paid half an hour later. Wider shares would be quicker, and cost every node memory (journal/decisions/661).
	massExit = 2 * time.Hour
	// mostExits leaves the claims, which the rules cap likewise, room to be more.
	mostExits = protocol.MaxShare - exitsStep
	exitsStep = 4 << 10
)

// Expect gives a new chain's blocks room for the exits of so many accounts, or of
// those of its genesis if they are more. It leaves a share that has been set.
func Expect(genesis *protocol.Genesis, accounts int) {
	p := &genesis.Params
	p.Space.Exits = cmp.Or(p.Space.Exits, exitShare(max(accounts, len(genesis.Keys)), p.BlockTime))
}

func exitShare(accounts int, blockTime time.Duration) uint32 {
	blocks := max(1, int(massExit/cmp.Or(blockTime, protocol.DefaultBlockTime)))
	steps := (accounts + blocks*exitsStep - 1) / (blocks * exitsStep)
	return max(protocol.DefaultSpace.Exits, uint32(min(steps*exitsStep, mostExits)))
}

// CompleteSpace gives each share and cap that is 0 its default. That of the claims keeps pace with the exits.
func CompleteSpace(space protocol.Space) protocol.Space {
	usual := protocol.DefaultSpace
	claims := min(uint64(max(space.Exits, usual.Exits))*uint64(usual.Claims)/uint64(usual.Exits), protocol.MaxShare)
	return protocol.Space{
		BatchBytes:       cmp.Or(space.BatchBytes, usual.BatchBytes),
		Batches:          cmp.Or(space.Batches, usual.Batches),
		Fallbacks:        cmp.Or(space.Fallbacks, usual.Fallbacks),
		Transfers:        cmp.Or(space.Transfers, usual.Transfers),
		Deposits:         cmp.Or(space.Deposits, usual.Deposits),
		Forced:           cmp.Or(space.Forced, usual.Forced),
		Exits:            cmp.Or(space.Exits, usual.Exits),
		Claims:           cmp.Or(space.Claims, uint32(claims)),
		ForcedPerAccount: cmp.Or(space.ForcedPerAccount, usual.ForcedPerAccount),
		Backlog:          cmp.Or(space.Backlog, usual.Backlog),
		Accounts:         cmp.Or(space.Accounts, usual.Accounts),
	}
}
