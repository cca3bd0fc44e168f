package gate

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

var update = flag.Bool("update", false, "rewrite docs/fare-vectors.json")

func named(name string) protocol.Signer { return protocol.NewSigner(sha256.Sum256([]byte(name))) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// testAgency is on the chain of the protocol's vectors.
func testAgency() *Agency {
	return &Agency{
		Key:         named("agency").Key(),
		Serial:      1,
		Name:        "Metro",
		Chain:       must(protocol.ParseHash("1d270a087b7e67cb9ca122ac05f0684d388831cf62d56e7b1c81dd246e1e36e0")),
		BlockTimeMs: 2000,
		Payee:       named("bob").Key(),
		Fare:        2_75,
		Limits:      DefaultLimits,
		Gateways:    []string{"gateway.example:7403"},
		Office:      "office.example:7410",
	}
}

func TestVectors(t *testing.T) {
	agency := testAgency()
	chain := agency.Chain
	alice := named("alice")
	payment := protocol.Request{
		Kind: protocol.KindPay, From: alice.Key(), To: agency.Payee, Amount: agency.Fare,
		Nonce: protocol.NewOrder(1000, 123_456_789).Try(0), Expiry: 44_200,
	}
	payment.Sign(chain, alice)
	ticket := protocol.NewTicket(chain, alice, &payment)
	now := time.UnixMilli(1_800_000_000_000)
	pass := NewPass(chain, named("agency"), alice.Key(), 70_000)
	bare := NewRideCode(chain, alice, ticket, now, nil)
	full := NewRideCode(chain, alice, ticket, now, pass)
	file := must(agency.Sign(named("agency")))

	changed := *agency
	changed.Serial++
	changed.Succeed(&Agency{Payee: agency.Payee, Fare: 2_50}, now, DefaultOverlap)
	changedFile := must(changed.Sign(named("agency")))
	noticed := full
	noticed.Notice = must(ParseAgency(changedFile)).Notice

	permit := Permit{Until: now.Add(time.Hour), Expiry: 2_800, Account: &pass.Account, HeededFrom: now.Add(time.Minute), Networks: []string{"local"}}
	permitted := noticed
	permitted.Permit = permit.Sign(chain, named("agency"), alice.Key())
	accompanied := full
	accompanied.Companions = 4 // at 0.55 each

	for _, code := range []RideCode{bare, full, noticed, permitted, accompanied} {
		if got := must(ParseRideCode(chain, code.Text(chain))); !reflect.DeepEqual(got, code) {
			t.Errorf("read %+v, want %+v", got, code)
		}
	}
	if got := must(ParseAgency(file)); !reflect.DeepEqual(got, agency) {
		t.Errorf("read %+v, want %+v", got, agency)
	}

	type invalid struct {
		Text   string        `json:"text"`
		Result protocol.Code `json:"result"`
	}
	text := bare.Text(chain)
	codes := []invalid{
		{"", protocol.Malformed},
		{strings.ToLower(text), protocol.Malformed},
		{text[:len(text)-8], protocol.Malformed},
		{text[:len(text)-1] + "7", protocol.Malformed},
		{full.Text(chain) + "A", protocol.Malformed},
		{noticed.Text(chain) + "A", protocol.Malformed},
		{partsPrefix + text[len(codePrefix):], protocol.Malformed},
		{codePrefix + permitted.Text(chain)[len(codePrefix):], protocol.Malformed},
		{text + strings.Repeat("A", MaxCodeLength+1-len(text)), protocol.TooLarge},
		{bare.Text(protocol.Hash{1}), protocol.WrongChain},
	}
	for _, c := range codes {
		if _, err := ParseRideCode(chain, c.Text); !errors.Is(err, c.Result) {
			t.Errorf("%q: %v, want %v", c.Text, err, c.Result)
		}
	}
	files := []invalid{
		{string(file[1:]), protocol.Malformed},
		{strings.Replace(string(file), `"fare": 275`, `"fare": 975`, 1), protocol.BadSignature},
	}
	for _, c := range files {
		if _, err := ParseAgency([]byte(c.Text)); !errors.Is(err, c.Result) {
			t.Errorf("%q: %v, want %v", c.Text, err, c.Result)
		}
	}

	const path = "../docs/fare-vectors.json"
	vectors := append(must(json.MarshalIndent(map[string]any{
		"chain_id":             chain,
		"ticket":               hex.EncodeToString(ticket.Encode(chain)),
		"time":                 now.UnixMilli(),
		"account":              pass.Account,
		"pass":                 hex.EncodeToString(pass.Encode()),
		"code":                 text,
		"code_with_pass":       full.Text(chain),
		"code_with_notice":     noticed.Text(chain),
		"permit":               hex.EncodeToString(permitted.Permit),
		"code_with_permit":     permitted.Text(chain),
		"code_with_companions": accompanied.Text(chain),
		"changed_agency_file":  string(changedFile),
		"invalid_codes":        codes,
		"agency_file":          string(file),
		"invalid_agency_files": files,
	}, "", " ")), '\n')
	if *update {
		if err := os.WriteFile(path, vectors, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(must(os.ReadFile(path)), vectors) {
		t.Errorf("the code does not give %s", path)
	}
}
