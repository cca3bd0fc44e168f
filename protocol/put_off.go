package protocol

import "errors"

// putOffDetail, doubtedDetail and withheldDetail are the only explanations of an error that are stable.
const putOffDetail = "only this request must wait"

// PutOff returns a "try again" or an "unknown" that is due to one request, from a sequencer that is judging others as ever.
func (c Code) PutOff() error { return &Error{Code: c, Detail: putOffDetail} }

// IsPutOff reports whether err tells of an answer that [Code.PutOff] made.
func IsPutOff(err error) bool { return putOffCode(err) != "" }

// PutOffWith returns the code of such an answer, of [TooEarly] or of [ErrAllDoubted], which a sequencer gives to one request, though the fault may be
// its own. For any other it returns nothing. It does not say whether the request took effect: [CodeOf] does.
func PutOffWith(err error) Code {
	if errors.Is(err, TooEarly) {
		return TooEarly
	}
	if detailed, ok := errors.AsType[*Error](err); ok && detailed.Detail == doubtedDetail {
		return OutcomeUnknown
	}
	return putOffCode(err)
}

const doubtedDetail = "the sequencer has just lost records, and doubts every ride"

// ErrAllDoubted answers an admit that may be a new fare. It is no outage: the sequencer still knows one that has been shown before.
var ErrAllDoubted error = &Error{Code: OutcomeUnknown, Detail: doubtedDetail}

func putOffCode(err error) Code {
	if detailed, ok := errors.AsType[*Error](err); ok && detailed.Detail == putOffDetail {
		return detailed.Code
	}
	return ""
}

const withheldDetail = "only the queue can pay this try; sign the next try of the same order"

// ErrWithheld answers a collect of a try whose decline a rebase has undone. To ask again is of no use.
var ErrWithheld error = &Error{Code: OutcomeUnknown, Detail: withheldDetail}

// IsWithheld reports whether err tells of [ErrWithheld], even from another process.
func IsWithheld(err error) bool {
	detailed, ok := errors.AsType[*Error](err)
	return ok && detailed.Detail == withheldDetail
}
