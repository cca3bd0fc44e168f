package main

import (
	"fmt"
	"math"

	"github.com/kestrel-transit/kestrel/internal/base"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/protocol"
)

// describeSizes says what to provide for each node of a chain. docs/bounds.md has the same for 4.66 million
// accounts, and journal/decisions/195 says where each term comes from.
func describeSizes(genesis *protocol.Genesis, expected int) string {
	params := &genesis.Params
	accounts := max(len(genesis.Keys), expected)
	const (
		gib = 1 << 30
		// What an account takes in memory, with the collector's room, and in the snapshots that may coexist.
		memoryBytes, snapshotBytes = 540, 150
		// Past some millions the accounts are packed, and all copies of the state share them (journal/decisions/661).
		unpacked, packedBytes = 5 << 20, 130
	)
	held := memoryBytes*min(accounts, unpacked) + packedBytes*max(accounts-unpacked, 0)
	memory := func(fixedGiB float64) string {
		return fmt.Sprintf("%.0f GiB", math.Ceil(fixedGiB+float64(held)/gib))
	}
	disk := func(fixed uint64) string {
		return fmt.Sprintf("%.0f GB", math.Ceil((float64(fixed)+snapshotBytes*float64(accounts))/1e9))
	}
	rows := table{{"EACH", "MEMORY", "FREE DISK", "AND THEN"}}
	rows.add(deploy.Base, memory(21.5), disk(base.RoomToBegin(params, accounts)+gib), "113 bytes a fare, and 512 a block")
	rows.add(deploy.Sequencer, memory(13.5), disk(16*gib), "nothing")
	rows.add(deploy.Gateway, "2 GiB", "none", "nothing")
	rows.add(deploy.Follower, memory(5.5), disk(gib), "88 bytes a fare")
	return rows.String()
}
