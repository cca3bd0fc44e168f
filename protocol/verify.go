package protocol

import "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

// VerifyGroupSize is how many signatures from untrusted clients are best checked together.
// Larger groups are up to a fifth cheaper, but one forgery spoils the whole group.
const VerifyGroupSize = 256

// zip215 is the one acceptance rule. Under it, checking signatures together and
// checking them one by one agree on every input, so nodes cannot be split.
var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Verifier checks many signatures at once, at about half the cost of checking
// each. The zero value is ready for use, by one goroutine at a time.
type Verifier struct {
	group ed25519.BatchVerifier
}

// NewVerifier returns a Verifier with room for so many signatures.
func NewVerifier(room int) *Verifier {
	return &Verifier{*ed25519.NewBatchVerifierWithCapacity(room)}
}

// AddRequest adds the signature of r, made for the given chain.
func (v *Verifier) AddRequest(chain Hash, r *Request) {
	v.add(&r.From, r.appendMessage(make([]byte, 0, requestMessageSize), chain), &r.Signature)
}

// AddPayerProof adds the proof of a [Ticket]. It does not add the payment's own signature.
func (v *Verifier) AddPayerProof(chain Hash, payment *Request, proof *Signature) {
	v.add(&payment.From, payerProofMessage(chain, payment), proof)
}

// AddBatch adds the signature of b, which the sequencer must have made.
func (v *Verifier) AddBatch(chain Hash, sequencer Key, b *Batch) {
	v.add(&sequencer, b.appendMessage(nil, chain), &b.Signature)
}

func (v *Verifier) add(key *Key, message []byte, signature *Signature) {
	var public ed25519.PublicKey // left empty for an unknown scheme, which fails
	if key[0] == schemeEd25519 {
		public = key[1:]
	}
	// Nearly every key is seen once per group, so expanding it would not pay.
	v.group.ForceNoPublicKeyExpansion().AddWithOptions(public, message, signature[:], zip215)
}

// Verify reports which signatures are valid, in the order added, and empties v.
func (v *Verifier) Verify() []bool {
	_, valid := v.group.Verify(nil)
	v.group.Reset()
	return valid
}

// VerifyEach is Verify for signatures among which a forgery is likely. It saves the attempt
// to check them together, after which each would have to be checked alone anyway.
func (v *Verifier) VerifyEach() []bool {
	// The library makes no such attempt once it holds a key that cannot be valid.
	v.add(&Key{}, nil, &Signature{})
	valid := v.Verify()
	return valid[:len(valid)-1]
}
