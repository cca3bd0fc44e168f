// Package basepb holds a base node's private formats: the commands in its replicated log, the
// messages in its snapshots, and its note of verified blocks. They are no part of the public API.
package basepb
