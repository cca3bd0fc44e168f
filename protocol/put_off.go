package protocol

import "errors"

// putOffDetail is the only explanation of an error that is stable.
const putOffDetail = "only this request must wait"

// PutOff returns a "try again" or an "unknown" that is due to one request, from a sequencer that is judging others as ever.
func (c Code) PutOff() error { return &Error{Code: c, Detail: putOffDetail} }

// IsPutOff reports whether err tells of an answer that [Code.PutOff] made.
func IsPutOff(err error) bool { return putOffCode(err) != "" }

// PutOffWith returns the code of such an answer or of [TooEarly], which a sequencer gives to one request, though the fault may be
// its own. For any other it returns nothing. It does not say whether the request took effect: [CodeOf] does.
func PutOffWith(err error) Code {
	if errors.Is(err, TooEarly) {
		return TooEarly
	}
	return putOffCode(err)
}

func putOffCode(err error) Code {
	if detailed, ok := errors.AsType[*Error](err); ok && detailed.Detail == putOffDetail {
		return detailed.Code
	}
	return ""
}
