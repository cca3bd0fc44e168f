package test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

// N489. Two tries of one bill are open under two nonces, and a third could cancel only one of them.
func TestARepeatOfTwoTriesWithDifferentNoncesIsStopped(t *testing.T) {
	for name, wayOut := range map[string][]string{
		"she repeats the larger one": {"transfer me bob 6", "transfer me bob 5"},
		"she uses up its nonce":      {"transfer me carol 1 --nonce 0", "transfer me bob 5 --nonce 1"},
	} {
		t.Run(name, func(t *testing.T) {
			s, base := slowShell(t)
			s.run("key new me")
			s.run("transfer alice me 1 %s", base)
			s.skipTo(s.tip().Height + protocol.MaxReorgDepth + 1)
			s.fails(1, protocol.InsufficientFunds, "transfer me bob 5 %s", base)
			s.run("transfer carol me 6 %s", base)
			s.run("transfer me bob 6 %s", base)
			s.fails(1, protocol.InsufficientFunds, "transfer me bob 5 %s", base)
			s.reorg(deepReorg)
			s.run("transfer dave me 20 %s", base)
			for range 2 {
				s.fails(1, "check_declined", "transfer me bob 5 %s", base)
			}
			for nonce, command := range wayOut {
				sent := s.run("%s %s", command, base)
				s.check(s.nonceOf(s.bytesOnChain(sent)) == protocol.Nonce(nonce), command)
			}
		})
	}
}
