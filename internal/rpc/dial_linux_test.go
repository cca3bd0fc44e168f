package rpc

import (
	"context"
	"errors"
	"net"
	"net/http/httptrace"
	"syscall"
	"testing"
	"time"
)

// A dial may be given up after the kernel has connected, and its socket never becomes a
// framed connection. On loopback Linux connects inside the system call, so a dial that is given up
// just before that call is such a one.
func TestAnAbandonedDialDoesNotKeepItsPort(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{ConnectStart: func(_, _ string) { giveUp() }})
	if _, err := NewFramedTransport(nil).DialContext(ctx, "tcp", listener.Addr().String()); !errors.Is(err, context.Canceled) {
		t.Fatalf("the dial gave %v", err)
	}

	_ = listener.SetDeadline(time.Now().Add(time.Minute))
	conn, err := listener.Accept()
	if err != nil {
		t.Fatalf("the kernel had not connected: %v", err)
	}
	defer conn.Close()
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("it ended with %v, and only a reset frees the port at once", err)
	}
}
