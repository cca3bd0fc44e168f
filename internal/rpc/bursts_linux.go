package rpc

import (
	"strings"

	"golang.org/x/sys/unix"
)

// backlogBytes is the taps that pile up in a failover at 100,000 a second.
const backlogBytes = 4 << 20

func expectBursts(fd uintptr) {
	socket := int(fd)
	// The kernel grows the buffer to match a low-water mark. SO_RCVBUF would stop it from growing further, and is often capped at 208 KiB.
	_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVLOWAT, backlogBytes)
	_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)

	// BBR measures the way by keeping to four packets for 200 ms: every 10 s, and on an idle connection just as a burst begins.
	current, _ := unix.GetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if strings.HasPrefix(current, "bbr") && unix.SetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
		_ = unix.SetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // which any user may choose
	}
}
