package protocol

// MaxTxSize bounds any base transaction.
const MaxTxSize = MaxBatchSize

// Tx is a decoded base transaction. Which of its last five fields is set
// follows from Kind. A Tx is never changed once made, so it may be shared.
type Tx struct {
	Kind    Kind
	ID      Hash
	Encoded []byte

	Request *Request     // a forced payment or burn, an exit, a transfer or a deposit
	Batch   *Batch       // a sequencer batch
	Claim   *PostedClaim // a claim
	Clock   Height       // a fallback or last call: the whole batch is advance(Clock)

	Appointment *Appointment
}

// BatchRef names the sequencer batch that tx carries.
func (tx *Tx) BatchRef() BatchRef { return BatchRef{tx.Batch.Parent.Number + 1, tx.ID} }

// IsFallback reports whether tx is a lone advance, whoever added it.
func (tx *Tx) IsFallback() bool { return tx.Kind == KindFallback || tx.Kind == KindLastCall }

// NewFallback returns the batch that processes the queue up to clock. It needs
// no key and no state, so anyone can make one.
func NewFallback(chain Hash, clock Height) *Tx { return loneAdvance(chain, KindFallback, clock) }

// NewLastCall returns the same batch, marked as added by a block's producer.
func NewLastCall(chain Hash, clock Height) *Tx { return loneAdvance(chain, KindLastCall, clock) }

func loneAdvance(chain Hash, kind Kind, clock Height) *Tx {
	encoded := appendUint64(append(chain[:], byte(kind)), clock)
	return &Tx{Kind: kind, ID: txID(encoded), Encoded: encoded, Clock: clock}
}

// DecodeTx checks a transaction's form, but not its signature. The result
// keeps encoded, which the caller must not change afterwards.
func DecodeTx(chain Hash, encoded []byte) (*Tx, error) {
	if len(encoded) > MaxTxSize {
		return nil, TooLarge.With("a transaction has at most %d bytes, not %d", MaxTxSize, len(encoded))
	}
	body, err := stripChain(chain, encoded)
	if err != nil {
		return nil, err
	}
	d := newDecoder(body)
	tx := &Tx{Kind: Kind(d.Byte()), Encoded: encoded}
	named := encoded
	switch tx.Kind {
	case KindPay, KindBurn, KindTransfer, KindDeposit, KindExit, kindForcedPay, kindForcedBurn, kindRefund, kindForcedRefund:
		tx.Request = new(Request)
		*tx.Request, err = DecodeRequestBody(body)
		tx.Kind = tx.Request.Kind
	case KindBatch:
		tx.Batch, err = decodeBatch(&d)
		named = encoded[:min(len(encoded), BatchHeadSize)]
	case KindFallback, KindLastCall:
		tx.Clock = d.height()
		err = d.finish("fallback")
	case KindClaim:
		tx.Claim, err = decodeClaim(&d)
	case KindAppointment, kindUpgrade:
		tx.Appointment, err = decodeAppointment(&d, tx.Kind == kindUpgrade)
		tx.Kind = KindAppointment
	default:
		err = WrongKind.With("%v is not a base transaction", tx.Kind)
	}
	if err != nil {
		return nil, err
	}
	tx.ID = txID(named)
	return tx, nil
}

func txID(encoded []byte) Hash {
	return hashOf(append(append(make([]byte, 0, 1024), tagTx), encoded...))
}

// VerifyTxs reports, for each transaction, whether it bears the signature that
// it needs. Fallbacks and claims need none, and an appointment is left to [Appointment.Verify].
func VerifyTxs(chain Hash, sequencer Key, txs []*Tx) []bool {
	var v Verifier
	for _, tx := range txs {
		if tx.Request != nil {
			v.AddRequest(chain, tx.Request)
		} else if tx.Batch != nil {
			v.AddBatch(chain, sequencer, tx.Batch)
		}
	}
	verdicts := v.Verify()
	valid := make([]bool, len(txs))
	for i, tx := range txs {
		valid[i] = true
		if tx.Request != nil || tx.Batch != nil {
			valid[i] = verdicts[0]
			verdicts = verdicts[1:]
		}
	}
	return valid
}
