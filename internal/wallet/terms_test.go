package wallet

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/lab/bubble"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// liar is an operator that reports whatever nonce and height it likes.
type liar struct {
	promptOperator
	lie uint64
}

func (l *liar) GetConfirmedAccount(context.Context, *kestrelv1.GetConfirmedAccountRequest) (*kestrelv1.GetConfirmedAccountResponse, error) {
	return &kestrelv1.GetConfirmedAccountResponse{NextNonce: l.lie}, nil
}

func (l *liar) GetTerms(context.Context, *kestrelv1.GetTermsRequest) (*kestrelv1.GetTermsResponse, error) {
	return &kestrelv1.GetTermsResponse{Params: l.params.Append(nil), Height: l.lie}, nil
}

// walletOfLiar returns a wallet that can ask only a liar.
func walletOfLiar(t *testing.T, dir string, lie uint64) *Wallet {
	_, operator := kestrelv1.NewGatewayServiceHandler(&liar{promptOperator: promptOperator{params: testParams}, lie: lie})
	addresses := []string{"127.0.0.1:3"}
	w := &Wallet{Store: Store{Dir: dir}, Gate: client.NewGate(addresses, serveInMemory(t, operator)), Addresses: addresses}
	t.Cleanup(w.Close)
	return w
}

// An operator that could choose a rider's nonces would use up the last ones, and she could never force a payment after that.
// An order from a false height never runs, so it is enough that she does not count on from one.
func TestTheOperatorCannotSpendTheOrdersThatAForcedPaymentNeeds(t *testing.T) {
	dir := t.TempDir()
	for _, lie := range []uint64{uint64(protocol.MaxNonce), 1 << 29, 2000} {
		_, err := walletOfLiar(t, dir, lie).SignOnly(t.Context(), devkeys.Numbered(0), aFare)
		wantCode(t, err, "")
		signed, err := walletOfLiar(t, dir, 1000).SignOnly(t.Context(), devkeys.Numbered(0), aFare)
		wantCode(t, err, "")
		if height := signed.Nonce.Order().Height(); height > 1000+gatewayLag {
			t.Fatalf("once told %d, the wallet signs at height %d", lie, height)
		}
	}
}

var aFare = Purchase{Kind: protocol.KindPay, To: devkeys.Numbered(1).Key(), Amount: 1}

func TestWithNoNodeAWalletGoesByTheLastAnswerOfTheSameChain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		silent := serveInMemory(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
		guess := func(address string) (*Terms, error) {
			w := &Wallet{Store: Store{Dir: dir}, Gate: client.NewGate([]string{address}, silent), Addresses: []string{address}}
			defer w.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return w.TermsOrGuess(ctx)
		}
		for _, height := range []uint64{1 << 40, 1000} { // a lie, and then the truth
			_, err := walletOfLiar(t, dir, height).NewOrder(t.Context())
			wantCode(t, err, "")
		}
		_, err := guess("127.0.0.1:4")
		wantCode(t, err, protocol.Unavailable)
		time.Sleep(100_000 * testParams.BlockTime)
		terms, err := guess("127.0.0.1:3")
		wantCode(t, err, "")
		if truth := protocol.Height(101_000); terms.Height > truth || terms.Height+protocol.DefaultLifetime < truth {
			t.Errorf("at block %d it guessed %d", truth, terms.Height)
		}
	})
}
