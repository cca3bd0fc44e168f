package devnet

import (
	"net/netip"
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
