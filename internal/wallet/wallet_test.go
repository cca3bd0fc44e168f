package wallet

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/wallet/seed"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func wantCode(t *testing.T, err error, want protocol.Code) {
	t.Helper()
	if protocol.CodeOf(err) != want {
		t.Fatalf("got %v, want %q", err, want)
	}
}

func TestKeysArePrivateAndNeverOverwritten(t *testing.T) {
	store := Store{Dir: filepath.Join(t.TempDir(), "wallet")}
	private := PrivateKey{7}
	stored, err := store.Add("mine", private, "")
	wantCode(t, err, "")
	for _, path := range []string{store.Dir, stored.Path} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s: %v, %v", path, info.Mode(), err)
		}
	}
	_, err = store.Add("mine", PrivateKey{8}, "")
	wantCode(t, err, NameTaken)
	_, err = store.Add("../escape", private, "")
	wantCode(t, err, protocol.Malformed)

	bare := filepath.Join(t.TempDir(), "key")
	wantCode(t, os.WriteFile(bare, []byte(hex.EncodeToString(private[:])+"\n"), 0o600), "")
	for _, who := range []string{"mine", stored.Path, bare} {
		if got, err := store.PrivateKey(who); err != nil || got != private {
			t.Errorf("%s gave %x, %v", who, got, err)
		}
	}
	wantCode(t, os.Chmod(stored.Path, 0o644), "")
	_, err = store.PrivateKey("mine")
	wantCode(t, err, KeyExposed)

	secret := hex.EncodeToString(private[:])
	if _, err := store.PrivateKey(secret); !errors.Is(err, UnknownName) || strings.Contains(err.Error(), secret) {
		t.Errorf("a private key given as a name gave %v", err)
	}
}

func TestPassphrase(t *testing.T) {
	t.Parallel()
	typed := "wrong"
	private := PrivateKey{7, 7, 7}
	store := Store{Dir: t.TempDir(), Passphrase: func(string) (string, error) { return typed, nil }}
	stored, err := store.Add("mine", private, "right")
	wantCode(t, err, "")
	if text, _ := os.ReadFile(stored.Path); bytes.Contains(text, []byte(hex.EncodeToString(private[:]))) {
		t.Error("the file holds the key in the clear")
	}
	if key, err := store.Address("mine"); err != nil || key != protocol.NewSigner(private).Key() {
		t.Errorf("the address is %v, %v", key, err)
	}
	_, err = store.PrivateKey("mine")
	wantCode(t, err, BadPassphrase)
	typed = "right"
	if got, err := store.PrivateKey("mine"); err != nil || got != private {
		t.Errorf("got %x, %v", got, err)
	}
}

func TestWellKnownKeysNeedADevelopmentChain(t *testing.T) {
	alice, _ := devkeys.Named("alice")
	for development, want := range map[bool]protocol.Code{true: "", false: DevelopmentKey} {
		w := Wallet{Store: Store{Dir: t.TempDir()}, terms: &Terms{Params: protocol.Params{Development: development}}}
		_, err := w.Signer(t.Context(), "alice")
		wantCode(t, err, want)
		_, err = w.Address(t.Context(), "alice")
		wantCode(t, err, want)
		wantCode(t, w.Allow(t.Context(), alice.Key()), want)
		_, err = w.Address(t.Context(), alice.Key().String())
		wantCode(t, err, want)

		own, err := w.Store.Add("alice", PrivateKey{9}, "")
		wantCode(t, err, "")
		if signer, err := w.Signer(t.Context(), "alice"); err != nil || signer.Key() != own.Key {
			t.Errorf("a rider's own alice gave %v, %v", signer, err)
		}
	}
}

func TestAdvice(t *testing.T) {
	queued := func(tip protocol.Height) Status {
		return Status{Kind: "burn", State: StateObserved, QueueHeight: 100, Deadline: 292, Height: tip, Depth: tip - 100}
	}
	for _, test := range []struct {
		status  Status
		state   State
		tier    Tier
		left    protocol.Height
		next    string
		failure protocol.Code
	}{
		{queued(110), StateObserved, TierNone, 54, "by block 292", ""},
		{queued(242), StateObserved, TierNone, 1, "may process it now", ""},
		{queued(243), StateObserved, TierNone, 49, "it is overdue", ""},
		{Status{Kind: "pay", State: StateConfirmed}, StateConfirmed, TierConfirmed, 0, "posts it", ""},
		{Status{Kind: "deposit", State: StatePosted, Depth: 39}, StatePosted, TierPosted, 25, "final in 25", ""},
		{Status{Kind: "deposit", State: StatePosted, Depth: 40}, StateCredited, TierPosted, 24, "final in 24", ""},
		{Status{Kind: "deposit", State: StatePosted, Depth: 63}, StateCredited, TierPosted, 1, "final in 1", ""},
		{Status{Kind: "burn", State: StateFinal}, StateFinal, TierFinal, 0, "kestrel claim", ""},
		{Status{Kind: "burn", State: StateClaimed, ClaimHeight: 500, Height: 510}, StateClaimed, TierFinal, 30, "reorg", ""},
		{Status{Kind: "pay", State: StateFinal, Failure: protocol.NonceUsed}, StateFinal, TierFinal, 0, "", protocol.NonceUsed},
		{Status{Kind: "pay", State: StatePosted, Source: SourceFollower, Failure: protocol.NonceUsed}, StatePosted, TierPosted, 64, "", protocol.OutcomeUnknown},
		{Status{Kind: "pay", State: StateFinal, Unjudged: true}, StateFinal, TierFinal, 0, "", protocol.OutcomeUnknown},
		{Status{State: StateDropped, Failure: protocol.Expired, Provisional: true}, StateDropped, TierNone, 0, "bring it back", protocol.Expired},
	} {
		got := test.status.advise()
		if got.State != test.state || got.Tier != test.tier || got.BlocksLeft != test.left || !strings.Contains(got.Next, test.next) ||
			protocol.CodeOf(got.Err()) != test.failure {
			t.Errorf("got %+v, %v", got, got.Err())
		}
	}
}

func TestAQuestionHasNoUnknownOutcome(t *testing.T) {
	wantCode(t, Unanswered("x", errors.Join(errors.New("connection refused"), context.DeadlineExceeded)), protocol.Unavailable)
	wantCode(t, Unanswered("x", protocol.NotFound), protocol.NotFound)
	wantCode(t, Unanswered("x", nil), "")
}

func TestASeedStandsForEachOfItsPhones(t *testing.T) {
	t.Parallel()
	root, err := seed.New()
	wantCode(t, err, "")
	store := Store{Dir: t.TempDir(), Passphrase: func(string) (string, error) { return "right", nil }}
	_, err = store.AddPhone("plain", root, 2, "")
	wantCode(t, err, "")
	sealed, err := store.AddPhone("sealed", root, 2, "right")
	wantCode(t, err, "")
	text, err := os.ReadFile(sealed.Path)
	if err != nil || bytes.Contains(text, []byte(root.Words())) {
		t.Errorf("the file holds the words in the clear, or %v", err)
	}
	words := filepath.Join(t.TempDir(), "words")
	wantCode(t, os.WriteFile(words, []byte(root.Words()+"\n"), 0o600), "")

	for who, phone := range map[string]seed.Phone{"plain": 2, "plain:0": 0, "sealed:7": 7, words: 0, words + ":3": 3} {
		got, err := store.PrivateKey(who)
		if err != nil || got != root.PrivateKey(phone) {
			t.Errorf("%s is not phone %d: %v", who, phone, err)
		}
	}
	_, err = store.Add("lone", PrivateKey{1}, "")
	wantCode(t, err, "")
	_, err = store.Address("lone:1")
	wantCode(t, err, NoSeed)
	_, err = store.PrivateKey(root.Words())
	if !errors.Is(err, UnknownName) || strings.Contains(err.Error(), root.Words()) {
		t.Errorf("words given as a name gave %v", err)
	}
}

func TestAKeyFileFromBeforeAddressesStillOpens(t *testing.T) {
	private := PrivateKey{7}
	path := filepath.Join(t.TempDir(), "old.key")
	content := `{"key":"` + protocol.NewSigner(private).Key().Hex() + `","seed":"` + hex.EncodeToString(private[:]) + `"}`
	wantCode(t, os.WriteFile(path, []byte(content), 0o600), "")
	got, err := new(Store).PrivateKey(path)
	if err != nil || got != private {
		t.Errorf("got %x, %v", got, err)
	}
}

func TestACoveredSaleIsShownAsSuchAndNeverRefunded(t *testing.T) {
	payee := devkeys.Numbered(1).Key()
	receipt := &kestrelv1.Receipt{
		Kind: "pay", From: devkeys.Numbered(0).Key().String(), To: payee.String(), Amount: 275,
		Stage: kestrelv1.Stage_STAGE_POSTED, Failure: string(protocol.InsufficientFunds), Covered: true,
	}
	sale := fromReceipt(receipt, 0).advise()
	if !sale.Covered || sale.Amount != 275 || sale.Err() != nil {
		t.Errorf("got %+v", sale)
	}
	wantCode(t, CheckSale(sale, payee), NoEffect)
}
