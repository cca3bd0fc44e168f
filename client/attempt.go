package client

import (
	"crypto/rand"
	"encoding/binary"
)

// Attempt names one presentation of a request at one gate, through all its retries.
// Two gates that used the same attempt for a payment would both be told to open, so
// always take it from [NewAttempt], and never from a counter, a clock or the rider.
// The zero value is no attempt, and an admit with it is malformed.
type Attempt uint64

// NewAttempt returns an attempt that nobody can predict.
func NewAttempt() Attempt {
	for {
		var random [8]byte
		rand.Read(random[:]) // it never returns an error
		attempt := Attempt(binary.BigEndian.Uint64(random[:]))
		if attempt != 0 {
			return attempt
		}
	}
}
