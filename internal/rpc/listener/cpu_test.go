package listener

import (
	"io"
	"strings"
	"testing"

	"golang.org/x/time/rate"
)

func TestFramesAreReadOnlyInTheirAddressesTurns(t *testing.T) {
	const saved = 1000
	h := newHarness(t, func(*Config) {})
	h.listener.cpu.Bucket = rate.NewLimiter(0, saved) // it never refills, so it shows what was paid
	const call = "\x00\x00\x00\x01\x05\x00\x00\x00\x01"
	const reset = "\x00\x00\x04\x03\x00\x00\x00\x00\x01\x00\x00\x00\x08"
	const calls = 100
	input := preface + strings.Repeat(call+reset, calls)
	for from, pays := range map[string]bool{"192.0.2.1": true, "127.0.0.1": false} {
		before := h.listener.cpu.Bucket.Tokens()
		h.dial(from, input)
		conn, err := h.listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		read := make([]byte, len(input))
		_, err = io.ReadFull(conn, read)
		if err != nil || string(read) != input {
			t.Fatalf("the input of %s came through as %q: %v", from, read, err)
		}
		paid := int(before - h.listener.cpu.Bucket.Tokens())
		if enough := paid >= int(calls*callCost/cpuPerToken); enough != pays {
			t.Errorf("%s paid %d tokens for %d calls that it reset", from, paid, calls)
		}
	}
}

func TestWhatAClosedConnectionLeftInABufferIsNotServed(t *testing.T) {
	h := newHarness(t, func(*Config) {})
	h.dial("192.0.2.1", preface)
	conn, err := h.listener.Accept() // the listener has read the first bytes, and keeps them
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
	n, err := conn.Read(make([]byte, 1))
	if n != 0 || err == nil {
		t.Errorf("it read %d bytes: %v", n, err)
	}
}
