package listener

import (
	"net"

	"golang.org/x/sys/unix"

	"github.com/kestrel-transit/kestrel/internal/rpc/layers"
)

// maxUnsent is how many bytes the kernel may keep for an untrusted client beyond those that are on their
// way. Left alone it keeps megabytes for each that does not read, and a few thousand of those
// use up the memory that all of the machine's connections share.
const maxUnsent = 16 << 10

func (s *socket) limitUnsent() {
	tcp, found := layers.Find[*net.TCPConn](s.Conn)
	if !found {
		return
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return
	}
	// If either fails, the connection is gone or the system has no such option, and it works without.
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
	})
}

// dropUnsent has Close reset the connection. Otherwise the kernel would go on offering
// what is unsent for minutes, and no limit here would count it.
func (s *socket) dropUnsent() {
	tcp, found := layers.Find[*net.TCPConn](s.Conn)
	if found {
		_ = tcp.SetLinger(0) // it fails only if the connection is closed
	}
}
