package protocol_test

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

type ticketCase struct {
	name    string
	encoded []byte
	want    protocol.Code
}

func ticketCases() []ticketCase {
	payment := fare()
	another := payment
	another.Nonce++
	another.Sign(testChain, scenario.Alice)
	forged := payment
	forged.Amount++
	proof := func(chain protocol.Hash, signer protocol.Signer, of *protocol.Request) []byte {
		ticket := protocol.NewTicket(chain, signer, of)
		return ticket.PayerProof[:]
	}
	bare := payment.Encode(testChain)
	good := slices.Concat(bare, proof(testChain, scenario.Alice, &payment))
	return []ticketCase{
		{"good", good, ""},
		{"the payment alone", bare, protocol.NoPayerProof},
		{"a proof of zeros", slices.Concat(bare, make([]byte, 64)), protocol.BadPayerProof},
		{"the payment's own signature again", slices.Concat(bare, payment.Signature[:]), protocol.BadPayerProof},
		{"a proof by the payee", slices.Concat(bare, proof(testChain, scenario.Bob, &payment)), protocol.BadPayerProof},
		{"the proof of another payment", slices.Concat(bare, proof(testChain, scenario.Alice, &another)), protocol.BadPayerProof},
		{"a proof for another chain", slices.Concat(bare, proof(protocol.Hash{1}, scenario.Alice, &payment)), protocol.BadPayerProof},
		{"a good proof of a forged payment", slices.Concat(forged.Encode(testChain), proof(testChain, scenario.Alice, &forged)), protocol.BadSignature},
		{"one byte short", good[:len(good)-1], protocol.Malformed},
		{"one byte over", slices.Concat(good, []byte{0}), protocol.TooLarge},
	}
}

func ticketVectors() (tickets []object) {
	for _, c := range ticketCases() {
		tickets = append(tickets, object{"case": c.name, "ticket": hex.EncodeToString(c.encoded), "result": c.want})
	}
	return tickets
}

func TestOnlyThePayersProofMakesATicket(t *testing.T) {
	for _, c := range ticketCases() {
		ticket, err := protocol.DecodeTicket(testChain, c.encoded)
		if err == nil {
			err = ticket.Verify(testChain)
		}
		if protocol.CodeOf(err) != c.want {
			t.Errorf("%s: %v, want %q", c.name, err, c.want)
		}
	}
}

func TestAPayersProofCannotBePosted(t *testing.T) {
	payment := fare()
	ticket := protocol.NewTicket(testChain, scenario.Alice, &payment)
	encoded := ticket.Encode(testChain)
	if _, err := protocol.DecodeTx(testChain, encoded); err == nil {
		t.Error("a ticket is a transaction")
	}
	if !bytes.Equal(protocol.WithoutPayerProof(encoded), payment.Encode(testChain)) {
		t.Error("a ticket without its proof is not its payment")
	}
	encoded[len(testChain)] = byte(protocol.KindBatch)
	if !bytes.Equal(protocol.WithoutPayerProof(encoded), encoded) {
		t.Error("a batch of a ticket's size was cut short")
	}
}
