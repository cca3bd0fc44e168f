//go:build linux

package hosts

import (
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
)

// maxDelayed is how many packets of one host may be on their way.
const maxDelayed = 1 << 16

// Delay holds each packet that one host sends to others, for good. Not every kernel has netem, so
// the router hands those packets to a copy of the program, which gives them back late.
func (n *Network) Delay(from *Host, to []*Host, delay time.Duration) error {
	n.delays++
	device := fmt.Sprint("delay", n.delays)
	table := 1000 + n.delays
	script := fmt.Sprintf("ip link set %[1]s txqueuelen 10000 mtu 9000 up; ip route add default dev %[1]s table %d", device, table)
	for _, h := range to {
		script += fmt.Sprintf("; ip rule add iif %s to %s table %d", from.Link, h.Address, table)
	}
	var tunnel *os.File
	err := n.Router.do(func() (err error) {
		tunnel, err = openTunnel(device)
		return err
	})
	if err != nil {
		return err
	}
	defer tunnel.Close()
	command := again(delayPart, delay.String())
	command.Stdin = tunnel
	command.Env = append(command.Env, "GOMAXPROCS=2")
	if err := n.Router.Start(command); err != nil {
		return fmt.Errorf("starting %s: %w", device, err)
	}
	return n.Router.Shell("%s", script)
}

func openTunnel(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, fmt.Errorf("naming a tunnel: %w", err)
	}
	// Not os.OpenFile, whose files do not block.
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("opening /dev/net/tun: %w", err)
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		_ = unix.Close(fd) // nothing was written
		return nil, fmt.Errorf("making the tunnel %s: %w", name, err)
	}
	return os.NewFile(uintptr(fd), name), nil
}

// relay is the copy's work. Its standard input is the tunnel, and its argument the delay.
func relay() error {
	delay, err := time.ParseDuration(os.Args[1])
	if err != nil {
		return fmt.Errorf("reading the delay: %w", err)
	}
	await.LowLatencyScheduling.Apply()
	type packet struct {
		due   time.Time
		bytes []byte
	}
	queue := make(chan packet, maxDelayed)
	go func() {
		for p := range queue {
			if left := time.Until(p.due); left > 0 {
				await.Nap(left)
			}
			_, _ = unix.Write(unix.Stdin, p.bytes) // a network may lose a packet
		}
	}()
	buffer := make([]byte, 1<<16)
	for {
		size, err := os.Stdin.Read(buffer)
		if err != nil {
			return fmt.Errorf("reading a packet: %w", err)
		}
		queue <- packet{time.Now().Add(delay), slices.Clone(buffer[:size])}
	}
}
