// Package base is a base node. Every rule is in package chain; this package
// replicates that state machine with Raft, and adds the clock, the disk and the API.
//
// The mempool is replicated too. A transaction enters the log once, in a Submit
// command, and a block is then a Mine command of some twenty bytes from which every
// node makes the same block. A Reorg is a third command, and so is atomic. With a fourth, Attest,
// the members compare what they have made, and no block is final until most have made the same.
//
//	calls -> intake --Submit--+
//	         miner  --Mine----+-> Raft -> machine -> view -> reads, subscribers
//	         admin  --Reorg---+              |
//	                            fixed blocks +-> settler (roots, 24 blocks later) -> burn log
//	                                         +-> history (the archive, and its holes)    |
//	                                         +-> indexer (old answers, unpaid burns) <---+
//
// Each box has a goroutine of its own, and only the machine's changes the chain.
// A block is fixed once it is too deep for any reorg.
//
// Package machine is the replicated state, package store keeps what has become of fixed blocks, and
// package api answers calls from a view of both. Imports point only that way. This package joins them:
//
//	node.go      Config, Create and Run: where the parts are wired together. Start here.
//	backup.go    copies a running node's directory
//	room.go      the disk that a new chain needs
//	miner.go     proposes a block every block time, while this node leads
//	attester.go  proposes this node's results, and says how short of disk it is
//	fence.go     keeps reorgs from the blocks of a disk that was vouched for
package base
