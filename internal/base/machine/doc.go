// Package machine is a base node's replicated state machine: the chain, settlement, and how far the members
// agree on both. It hands fixed blocks to the store, and publishes a view for everyone else.
//
//	machine.go     applies commands. Start here.
//	command.go     the commands and their encoding; own.go spares a node decoding its own
//	view.go        all that may be read
//	snapshot.go    snapshots and their encoding; messages.go has what they share with commands
//	named.go       the blocks that a snapshot names, and does not copy
//	shelver.go     keeps crowded recent blocks on disk, and stubs of them in memory
//	agreement.go   how far most members have computed the same chain
//	mandates.go    the latest appointments
//	duplicates.go  idempotency: finds the first answer to what is in a block already
//	posted.go      turns away copies of the requests in batches that have yet to be executed
//	policy.go      when a producer makes a block, and how much it puts in
//	reserve.go     keeps room on the disks for the way out
//	verifier.go    verifies batches' signatures early; its backlog is the producer's backpressure
//	verified.go    remembers across restarts which blocks were verified
//	settler.go     executes the batches, and finds the state roots
//	inline.go      the machine without goroutines, for the simulator
package machine
