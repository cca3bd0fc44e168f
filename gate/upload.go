package gate

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/fields"
	"github.com/kestrel-transit/kestrel/protocol"
)

// MaxUploadSize bounds a signed [Upload].
const MaxUploadSize = 512 << 10

// usualRecordSize is about the mean of a tap's records, in bytes.
const usualRecordSize = 128

// Upload is a piece of a gate's journal, on its way to the office.
type Upload struct {
	Gate     protocol.Key
	Time     time.Time
	Segment  uint64 // a random name for one file of the journal
	From, To uint32 // the bytes of that file that the records stand for
	// Completes is the run of the office that, with this upload, has all that the gate had done by Time; or else 0.
	Completes uint64
	// Sealed, with Completes, is an expiry up to which the gate will open for no ticket, and the office now has all that it has opened for.
	Sealed  protocol.Height
	Records []Record
	File    []byte  // instead of records, one of the agency's files that the gate has gone by
	Deleted Deleted // with a file

	unchecked []byte // all that was sent, until its signature has been found good
}

// One of these may be in the place of the first record's event.
const (
	fileMark    = 0   // a file follows
	deletedMark = 255 // the same, and before it what the gate has deleted
	sealMark    = 254 // the seal follows, and then the records
)

// Sign returns what a gate sends, in which Gate is the signer's key.
func (u *Upload) Sign(chain protocol.Hash, gate protocol.Signer) []byte {
	key := gate.Key()
	b := appendUint64(appendTime(slices.Concat(chain[:], key[:]), u.Time), u.Segment)
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, u.From), u.To)
	b = slices.Grow(appendUint64(b, u.Completes), 3*usualRecordSize/2*len(u.Records))
	if u.File != nil {
		if u.Deleted == (Deleted{}) {
			b = appendUint64(append(b, fileMark), uint64(0))
		} else {
			b = u.Deleted.append(appendUint64(append(b, deletedMark), uint64(0)))
		}
		b = append(b, u.File...)
	}
	if u.Sealed != 0 {
		b = appendUint64(append(b, sealMark), u.Sealed)
	}
	for i := range u.Records {
		b = u.Records[i].append(b)
	}
	return appendSignature(b, gate, protocol.TopicJournal)
}

// ParseUpload reverses Sign. It checks that the gate is enrolled, and then its signature.
func ParseUpload(chain protocol.Hash, signed []byte, isEnrolled func(protocol.Key) bool) (*Upload, error) {
	u, err := ReadUpload(chain, signed, isEnrolled)
	if err == nil {
		err = CheckUploads(u)[0]
	}
	if err != nil {
		return nil, err
	}
	return u, nil
}

// ReadUpload is ParseUpload, but leaves the signature of records to [CheckUploads], which takes far less time for each of many.
func ReadUpload(chain protocol.Hash, signed []byte, isEnrolled func(protocol.Key) bool) (*Upload, error) {
	var sender *Upload
	u, err := decodeUpload(chain, signed, func(gate protocol.Key) error {
		if !isEnrolled(gate) {
			return protocol.Forbidden.With("the gate %v is not enrolled", gate)
		}
		sender = &Upload{Gate: gate, unchecked: signed}
		return nil
	})
	if err == nil && u.File == nil {
		u.unchecked = signed
	} else if sender != nil {
		if forged := CheckUploads(sender)[0]; forged != nil {
			return nil, forged
		}
	}
	return u, err
}

// CheckUploads returns, for each, whether [ReadUpload] has left it with a signature that is not its gate's.
func CheckUploads(uploads ...*Upload) []error {
	var verifier protocol.Verifier
	var asked []int
	for i, u := range uploads {
		if end := len(u.unchecked) - signatureSize; u.unchecked != nil {
			verifier.AddStatement(u.Gate, protocol.TopicJournal, u.unchecked[:end], protocol.Signature(u.unchecked[end:]))
			asked = append(asked, i)
		}
	}
	failures := make([]error, len(uploads))
	for n, isValid := range verifier.VerifyEach() {
		if u := uploads[asked[n]]; isValid && u.Gate.Usable() {
			u.unchecked = nil
		} else {
			failures[asked[n]] = protocol.BadSignature.With("the gate did not sign this journal")
		}
	}
	return failures
}

// RereadUpload is only for bytes that [ParseUpload] has accepted before. It does not check who sent them.
func RereadUpload(chain protocol.Hash, signed []byte) (*Upload, error) {
	return decodeUpload(chain, signed, func(protocol.Key) error { return nil })
}

func decodeUpload(chain protocol.Hash, signed []byte, checkSender func(protocol.Key) error) (*Upload, error) {
	if len(signed) > MaxUploadSize {
		return nil, protocol.TooLarge.With("a piece of a journal has at most %d bytes", MaxUploadSize)
	}
	d := fields.NewDecoder(signed[:max(0, len(signed)-signatureSize)])
	itsChain := protocol.Hash(d.Fixed(len(chain)))
	u := &Upload{
		Gate:      protocol.Key(d.Fixed(protocol.KeySize)),
		Time:      readTime(&d),
		Segment:   readUint64(&d),
		From:      binary.BigEndian.Uint32(d.Fixed(4)),
		To:        binary.BigEndian.Uint32(d.Fixed(4)),
		Completes: readUint64(&d),
	}
	switch {
	case d.Failed() || u.From > u.To:
		return nil, protocol.Malformed.With("that is not a piece of a journal")
	case itsChain != chain:
		return nil, protocol.WrongChain.With("the journal is of chain %v", itsChain)
	}
	if err := checkSender(u.Gate); err != nil {
		return nil, err
	}
	rest := d.TakeRest()
	d = fields.NewDecoder(rest)
	if len(rest) > 1+8+deletedSize && (rest[0] == fileMark || rest[0] == deletedMark) && u.From == u.To {
		mark := d.Byte()
		readUint64(&d) // earlier releases name their edition here
		if mark == deletedMark {
			u.Deleted = readDeleted(&d)
		}
		u.File = d.TakeRest()
		return u, nil
	}
	if len(rest) > 0 && rest[0] == sealMark {
		d.Byte()
		u.Sealed = protocol.Height(readUint64(&d))
		d.Require(u.Sealed != 0 && u.Completes != 0)
	}
	u.Records = make([]Record, 0, 1+len(signed)/usualRecordSize)
	for d.More() {
		u.Records = append(u.Records, readRecord(&d, chain))
	}
	if d.Failed() || uint64(len(u.Records)) > uint64(u.To-u.From) {
		return nil, protocol.Malformed.With("record %d of the journal is damaged", len(u.Records))
	}
	return u, nil
}

// Received is the office's answer to an upload.
type Received struct {
	Run  uint64 // it changes whenever the office's log may have gone back
	Have uint32 // how many bytes of the segment it has durably. It takes an upload only if that starts there
}

// Sign returns the answer to one signed upload, which is good for no other.
func (r Received) Sign(agency protocol.Signer, upload []byte) []byte {
	digest := sha256.Sum256(upload)
	return appendSignature(binary.BigEndian.AppendUint32(appendUint64(digest[:], r.Run), r.Have), agency, protocol.TopicReceived)
}

// ParseReceived reverses Sign, and checks the signature.
func ParseReceived(agency protocol.Key, upload, signed []byte) (Received, error) {
	content, valid := cutSignature(signed, agency, protocol.TopicReceived)
	d := fields.NewDecoder(content)
	d.Require(valid && [sha256.Size]byte(d.Fixed(sha256.Size)) == sha256.Sum256(upload))
	r := Received{Run: readUint64(&d), Have: binary.BigEndian.Uint32(d.Fixed(4))}
	if d.Failed() || d.More() {
		return Received{}, protocol.BadSignature.With("the agency did not sign this answer to the journal")
	}
	return r, nil
}
