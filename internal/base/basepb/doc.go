// Package basepb holds a base node's private formats: the commands in its replicated log, the
// messages in its snapshots, its note of verified blocks, and the call by which its peers copy
// receipts. They are no part of the public API.
package basepb
