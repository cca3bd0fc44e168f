package rpc

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"golang.org/x/sys/unix"
)

func TestBothEndsOfAFramedConnectionBoundTheirBackoff(t *testing.T) {
	backoffOf := func(conn net.Conn) (ms int) {
		controlSocket(conn, func(fd uintptr) { ms, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS) })
		return ms
	}
	accepted := make(chan int, 1)
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if framed, err := AcceptFramed(w, r, 1); err == nil {
			accepted <- backoffOf(framed.NetConn())
			framed.Close()
		}
	}))
	defer server.Close()
	conn, err := NewFramedTransport(DialTCP).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	dialled := backoffOf(conn)
	if dialled == 0 {
		t.Skip("this kernel has no such setting")
	}
	framed, err := DialFramed(t.Context(), server.Client().Transport, server.URL, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer framed.Close()
	if ms := <-accepted; dialled != longestBackoffMs || ms != longestBackoffMs {
		t.Fatalf("the end that dialled waits up to %d ms, and the other %d", dialled, ms)
	}
}
