package gateway

import (
	"errors"
	"testing"
)

// P10. A stream may have 16,384 answers waiting, and a gateway tens of thousands of streams.
func TestUnreadAnswersAreCountedUntilTheyAreSentOrGivenUp(t *testing.T) {
	owed := 0
	out := &outbox{ready: make(chan struct{}, 1), owe: func(size int) func() {
		owed += size
		return func() { owed -= size }
	}}
	fill := func() {
		for range maxOpenTaps {
			out.put(answer{})
		}
	}
	for _, failure := range []error{nil, errors.New("the gate has gone")} {
		fill()
		spare, err := out.flush(nil, func(answer) error {
			if owed != maxOpenTaps*answerSize {
				t.Fatalf("%d bytes are counted while the answers wait", owed)
			}
			return failure
		})
		if err != failure || owed != 0 || cap(spare) > answersPerCount {
			t.Fatalf("after %v, %d bytes are counted and room for %d answers is kept", err, owed, cap(spare))
		}
	}
	fill()
	out.close()
	fill()
	if owed != 0 {
		t.Fatalf("%d bytes are counted for a stream that has ended", owed)
	}
}
