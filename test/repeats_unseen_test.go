package test

import (
	"os"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// In these tests the rider hears of a setback from her payee, and her wallet has seen nothing of it.

func TestWhatAReorgDroppedUnseenIsNotChargedBesideItsRepeat(t *testing.T) {
	for _, line := range []string{"force pay alice metro 20", "transfer alice metro 20", "deposit alice 20 --to metro"} {
		for how, signal := range map[string]os.Signal{"interrupted": os.Interrupt, "killed": os.Kill, "only signed": nil} {
			t.Run(strings.Fields(line)[0]+"/"+how, func(t *testing.T) {
				s, base := slowShell(t)
				var first answer
				if signal == nil {
					first = s.run("%s --sign-only %s", line, base)
					s.must(s.base.Submit(s.ctx, first.Request)[0].Err)
				} else {
					first = s.laptop().run("%s --expiry 40000 --sign-only %s", line, base) // the same bytes
					submitted := make(chan struct{})
					command := s.start("%s --expiry 40000 --base %s", line, s.unansweringBase(submitted))
					select {
					case <-submitted:
					case <-s.ctx.Done():
						t.Fatal("it was never submitted")
					}
					s.must(command.process.Process.Signal(signal))
					_ = command.process.Wait()
				}
				s.reorg(deepReorg)
				repeat := s.bytesOnChain(s.run("%s %s", line, base))
				s.check(s.nonceOf(repeat) == s.nonceOf(first.Request), "the repeat has a nonce of its own")
				next := s.bytesOnChain(s.run("%s %s", line, base))
				s.check(s.nonceOf(next) != s.nonceOf(repeat), "a further one has the repeat's nonce")
			})
		}
	}
}

func (w *world) nonceOf(encoded []byte) protocol.Nonce {
	w.Helper()
	request, err := protocol.DecodeRequest(w.chain, encoded)
	w.must(err)
	return request.Nonce
}

func TestWithNoReorgARequestThatIsNotYetSentKeepsItsNonce(t *testing.T) {
	s, base := slowShell(t)
	s.reorg(deepReorg) // which comes before, and so does not count
	kept := s.run("transfer alice bob 20 --sign-only %s", base)
	s.run("transfer alice bob 21 %s", base)
	s.must(s.base.Submit(s.ctx, kept.Request)[0].Err)
	s.wantBase(s.bob, startBase+41_00)
}

func TestAForcedPaymentThatAnotherSubmittedIsNotChargedBesideItsRepeat(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	s := w.laptop()
	signed := s.run("force pay alice metro %v --sign-only %s", startRollup+1_00, w.baseNodesFlag())
	w.must(w.base.Submit(w.ctx, signed.Request)[0].Err)
	copied := w.failedInTheQueue(signed)
	s.run("pay alice metro 1 --gateway %s %s", w.net.File().Gateways[0], w.baseNodesFlag())
	_, err := w.gate.Tap(w.ctx, copied)
	w.wantCode("the payee's copy", err, protocol.NonceUsed)
}
