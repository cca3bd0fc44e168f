// Package protocol defines everything in Kestrel that is signed, hashed or
// posted: keys, requests, batches, claims, blocks and the genesis, each with
// exactly one encoding, together with the limits and error codes that every
// node and client must agree on. docs/protocol.md says the same in prose.
//
// The package does no I/O and keeps no state. Every decoder accepts arbitrary
// bytes, returns an error with a stable [Code] for bad ones, and never panics.
package protocol

// Version is the newest protocol that this package knows.
const Version = 5
