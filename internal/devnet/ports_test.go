package devnet

import (
	"net/netip"
	"slices"
	"testing"
)

func TestPortsLieBelowThoseThatAKernelHandsOut(t *testing.T) {
	for range 20 {
		n := new(Net)
		addresses, err := n.SpareAddresses(1)
		if err != nil {
			t.Fatal(err)
		}
		n.held[0].Close()
		if netip.MustParseAddrPort(addresses[0]).Port() >= 16_384 {
			t.Fatalf("it chose %s", addresses[0])
		}
	}
}
func TestNoNodeGetsThePortThatBrowsersRefuse(t *testing.T) {
	var n Net
	addresses, err := n.reserveFree(3, blockedPort-1)
	for _, reservation := range n.held {
		reservation.Close()
	}
	if err != nil || slices.Contains(addresses, "127.0.0.1:10080") {
		t.Errorf("got %v, %v", addresses, err)
	}
}
