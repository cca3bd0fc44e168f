package listener

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-transit/kestrel/internal/rpc/layers"
)

func TestTheKernelKeepsLittleForACallerThatDoesNotRead(t *testing.T) {
	h := newHarness(t, func(*Config) {})
	slowReader := h.dial("192.0.2.1", "GET")
	server := must(h.listener.Accept())
	defer server.Close()
	tcp, _ := layers.Find[*net.TCPConn](CallerOf(server).socket)
	must(io.ReadFull(server, make([]byte, len("GET"))))

	// The deadline only ends the write. However far it got by then, the limit must hold.
	server.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
	_, _ = server.Write(make([]byte, 32<<20))
	var unsent int
	var err error
	must(tcp.SyscallConn()).Control(func(descriptor uintptr) {
		unsent, err = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQNSD)
	})
	if err != nil || unsent > 512<<10 {
		t.Errorf("the kernel keeps %d bytes: %v", unsent, err)
	}

	server.SetWriteDeadline(time.Time{})
	go server.Write(make([]byte, 32<<20))
	for CallerOf(server).socket.writing.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	server.Close()
	_, err = io.Copy(io.Discard, slowReader)
	if !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("what was unsent outlived the connection, which ended with %v", err)
	}
}
