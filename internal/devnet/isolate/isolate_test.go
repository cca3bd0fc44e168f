package isolate

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rpc"
)

const moment = 50 * time.Millisecond

// pair returns the two ends of a connection, of which inside is under the switch.
func pair(t *testing.T, cable *Switch) (inside, outside net.Conn) {
	t.Helper()
	listener, err := cable.Listen(func(address string) (net.Listener, error) { return net.Listen("tcp", address) })("127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	outside, err = net.Dial("tcp", listener.Addr().String())
	check(t, err)
	inside, err = listener.Accept()
	check(t, err)
	t.Cleanup(func() { inside.Close(); outside.Close(); cable.Set(false) })
	return inside, outside
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// pendingRead starts a Read, and gives it time to reach the kernel.
func pendingRead(c net.Conn) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := c.Read(make([]byte, 16))
		result <- err
	}()
	time.Sleep(moment)
	return result
}

func TestNothingPassesAndNothingIsLost(t *testing.T) {
	var cable Switch
	inside, outside := pair(t, &cable)
	read := pendingRead(inside)
	cable.Set(true)
	_, err := outside.Write([]byte("hello"))
	check(t, err)
	time.Sleep(moment)

	check(t, inside.SetDeadline(time.Now().Add(moment)))
	if err := <-read; !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a read during the cut returned %v", err)
	}
	check(t, inside.SetDeadline(time.Now().Add(moment)))
	if n, err := inside.Write([]byte("x")); n != 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a write during the cut returned %d, %v", n, err)
	}

	cable.Set(false)
	check(t, inside.SetDeadline(time.Time{}))
	check(t, outside.Close())
	if got, err := io.ReadAll(inside); string(got) != "hello" || err != nil {
		t.Fatalf("after the cut healed, read %q, %v", got, err)
	}
}

func TestCloseIsHeardOnlyAfterHealing(t *testing.T) {
	var cable Switch
	inside, outside := pair(t, &cable)
	read := pendingRead(inside)
	cable.Set(true)
	check(t, inside.Close())
	if err := <-read; !errors.Is(err, net.ErrClosed) {
		t.Fatalf("a read on a closed connection returned %v", err)
	}

	heard := pendingRead(outside)
	if len(heard) > 0 {
		t.Fatalf("the peer heard %v during the cut", <-heard)
	}
	cable.Set(false)
	if err := <-heard; err != io.EOF {
		t.Fatalf("the peer heard %v, not the end", err)
	}
}

func TestDialTimesOut(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	var cable Switch
	cable.Set(true)
	if _, err := cable.Dial(rpc.DialTCP)(t.Context(), listener.Addr().String()); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a dial during the cut returned %v", err)
	}
}
