package protocol

import "errors"

// putOffDetail is the one explanation of an error that is stable.
const putOffDetail = "only this request must wait"

// PutOff returns a "try again" that is due to one request, from a sequencer that is judging others as ever.
func (c Code) PutOff() error { return &Error{Code: c, Detail: putOffDetail} }

// PutOffWith returns the code with which a working sequencer put a request off, or nothing if err tells of no such answer.
// It says nothing of whether the request took effect: [CodeOf] does.
func PutOffWith(err error) Code {
	if errors.Is(err, TooEarly) {
		return TooEarly
	}
	if detailed, ok := errors.AsType[*Error](err); ok && detailed.Detail == putOffDetail {
		return detailed.Code
	}
	return ""
}
