package base

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kestrel-transit/kestrel/internal/base/machine"
	"github.com/kestrel-transit/kestrel/internal/base/store"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/protocol"
)

// RoomToBegin returns the free bytes without which the base nodes of a new chain would take no batch.
func RoomToBegin(params *protocol.Params, accounts int) uint64 {
	owed := machine.Debts{Leavers: uint64(accounts)}
	return machine.RoomForBatches(owed.Reserve(params, raft.DefaultSnapshotAfterBytes))
}

// checkRoomToBegin keeps a chain from beginning on disks that could take no batch, since its gates would confirm fares
// that cannot be posted. Any later start is let through, on an emptied disk too, because exits must go on.
func checkRoomToBegin(cfg *Config) error {
	names, _ := disk.Dir(cfg.Dir).List() // the store reports a directory that cannot be read
	created := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, logPrefix) })
	hasRun := slices.Contains(names, store.ArchiveDir) || slices.Contains(names, store.BurnLogDir)
	if !created || hasRun || cfg.DiskReserve != nil {
		return nil
	}
	owed := machine.Debts{Leavers: uint64(len(cfg.Genesis.Balances))}
	needed := machine.RoomForBatches(owed.Reserve(&cfg.Genesis.Params, cmp.Or(cfg.SnapshotAfterBytes, raft.DefaultSnapshotAfterBytes)))
	if free, err := cfg.freeBytes(); err == nil && free < needed {
		return protocol.TooLarge.With("a chain of %d accounts needs %.1f GB free for their exits before it can take a fare, and %s has %.1f: enlarge the disk",
			owed.Leavers, float64(needed)/1e9, cfg.Dir, float64(free)/1e9)
	}
	return nil
}
