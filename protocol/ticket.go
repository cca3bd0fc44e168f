package protocol

// TicketSize is the size of an encoded Ticket.
const TicketSize = RequestSize + len(Signature{})

// payerProofPrefix begins what a payer's proof signs. That has another length than the
// message of a request or a batch, so no signature of one kind can serve as another.
const payerProofPrefix = "kestrel admit "

// Ticket is what a phone shows at a gate: a payment, and the payer's proof.
//
// Anyone can copy a payment from a block or the queue, even before it has taken effect. The proof
// is a second signature, of the payment's ID, that goes no further than a gateway. So only
// someone who had the ticket from the payer can open a gate with it (P11).
type Ticket struct {
	Request    Request
	PayerProof Signature
}

// NewTicket adds the payer's proof to a payment that she has signed.
func NewTicket(chain Hash, payer Signer, payment *Request) Ticket {
	return Ticket{Request: *payment, PayerProof: payer.sign(payerProofMessage(payment.ID(chain)))}
}

func payerProofMessage(id Hash) []byte {
	message := make([]byte, 0, len(payerProofPrefix)+len(id))
	return append(append(message, payerProofPrefix...), id[:]...)
}

// Verify checks both signatures, and fails with BadSignature or BadPayerProof. For many, a [Verifier] is faster.
func (t *Ticket) Verify(chain Hash) error {
	var v Verifier
	v.AddRequest(chain, &t.Request)
	v.AddPayerProof(chain, &t.Request, &t.PayerProof)
	valid := v.Verify()
	switch {
	case !valid[0]:
		return BadSignature
	case !valid[1]:
		return BadPayerProof
	}
	return nil
}

// Encode returns the bytes that are shown at a gate. They must never be posted.
func (t *Ticket) Encode(chain Hash) []byte {
	encoded := append(make([]byte, 0, TicketSize), chain[:]...)
	return append(t.Request.AppendBody(encoded), t.PayerProof[:]...)
}

var errNoPayerProof = NoPayerProof.With("an admit takes a ticket of %d bytes, and this is a payment alone: "+
	"a copy, or from a phone or gate that is out of date. It may or may not have been paid", TicketSize)

// DecodeTicket reverses Encode. It checks neither signature. A request alone is NoPayerProof.
func DecodeTicket(chain Hash, encoded []byte) (Ticket, error) {
	if len(encoded) > TicketSize {
		return Ticket{}, TooLarge.With("a ticket has %d bytes, not %d", TicketSize, len(encoded))
	}
	if len(encoded) != TicketSize && len(encoded) != RequestSize {
		return Ticket{}, Malformed.With("a ticket has %d bytes, not %d", TicketSize, len(encoded))
	}
	request, err := DecodeRequest(chain, encoded[:RequestSize])
	if err != nil {
		return Ticket{}, err
	}
	if len(encoded) == RequestSize {
		return Ticket{}, errNoPayerProof
	}
	if request.Forced || request.Refund {
		return Ticket{}, WrongKind.With("a %v pays no fare, so it admits nobody", request.WireKind())
	}
	return Ticket{Request: request, PayerProof: Signature(encoded[RequestSize:])}, nil
}

// WithoutPayerProof returns the part of an encoded ticket that may be posted: its request.
// It returns any other bytes as they are.
func WithoutPayerProof(encoded []byte) []byte {
	if len(encoded) != TicketSize || Kind(encoded[len(Hash{})]) != KindPay {
		return encoded
	}
	return encoded[:RequestSize:RequestSize]
}
