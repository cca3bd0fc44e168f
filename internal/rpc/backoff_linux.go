package rpc

import "golang.org/x/sys/unix"

// longestBackoffMs is the least that the kernel allows.
const longestBackoffMs = 1000

// boundBackoff keeps TCP from doubling its wait for each lost packet, up to two minutes. A framed
// connection would stay dead after a network's trouble for as long again as that had lasted.
func boundBackoff(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, longestBackoffMs) // new in Linux 6.15
}
