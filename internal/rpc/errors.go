// Package rpc is what servers and clients share: the translation between package
// protocol and the generated API, the transports that carry calls, and the [FramedConn]
// that carries taps.
package rpc

import (
	"errors"
	"strings"

	"connectrpc.com/connect"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// MaxDetailSize bounds the explanation of an error that is sent to a caller. It may quote her request,
// and gRPC puts it among the headers, whose buffers last as long as the connection.
const MaxDetailSize = 1 << 10

// Shorten cuts a text down to MaxDetailSize. What it returns does not keep a longer text in memory.
func Shorten(text string) string {
	const mark = "..."
	if len(text) <= MaxDetailSize {
		return text
	}
	return strings.ToValidUTF8(text[:MaxDetailSize-len(mark)], "") + mark
}

// Failure describes err for a message. It is nil if err is.
func Failure(err error) *kestrelv1.Failure {
	if err == nil {
		return nil
	}
	if detailed, ok := errors.AsType[*protocol.Error](err); ok {
		return &kestrelv1.Failure{Code: string(detailed.Code), Detail: Shorten(detailed.Detail)}
	}
	failure := &kestrelv1.Failure{Code: string(protocol.CodeOf(err))}
	if err.Error() != failure.Code {
		failure.Detail = Shorten(err.Error())
	}
	return failure
}

// Err reverses Failure. The sender may be hostile, so its words come out bounded, and safe to print.
func Err(failure *kestrelv1.Failure) error {
	switch {
	case failure == nil:
		return nil
	case !isCode(failure.Code):
		return protocol.OutcomeUnknown.With("the answer has no proper code")
	case failure.Detail == "":
		return protocol.Code(failure.Code)
	}
	return &protocol.Error{Code: protocol.Code(failure.Code), Detail: Plain(failure.Detail)}
}

// ToWire turns a handler's error into one that carries its stable code as a
// detail, under the nearest status that gRPC and HTTP clients understand.
func ToWire(err error) error {
	if _, already := errors.AsType[*connect.Error](err); err == nil || already {
		return err
	}
	failure := Failure(err)
	if len(err.Error()) > MaxDetailSize || !strings.HasPrefix(err.Error(), failure.Code) { // a client may know only the message
		err = Err(failure)
	}
	wire := connect.NewError(status(protocol.CodeOf(err)), err)
	if detail, err := connect.NewErrorDetail(failure); err == nil {
		wire.AddDetail(detail)
	}
	return wire
}

func status(code protocol.Code) connect.Code {
	switch code {
	case protocol.Malformed, protocol.TooLarge, protocol.WrongChain, protocol.WrongKind, protocol.BadKey,
		protocol.BadSignature, protocol.ZeroAmount, protocol.Overflow, protocol.BadProof, protocol.BadReorg:
		return connect.CodeInvalidArgument
	case protocol.NotFound:
		return connect.CodeNotFound
	case protocol.Forbidden:
		return connect.CodePermissionDenied
	case protocol.OutcomeUnknown:
		return connect.CodeUnknown
	}
	if code.Class() == protocol.TryAgain {
		return connect.CodeUnavailable
	}
	return connect.CodeFailedPrecondition
}

// FromWire recovers the stable code from a failed call. A failure of the
// transport has none, so protocol.CodeOf will call its outcome unknown.
func FromWire(err error) error {
	wire, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return plainly(err)
	}
	for _, detail := range wire.Details() {
		if value, err := detail.Value(); err == nil {
			if failure, ok := value.(*kestrelv1.Failure); ok {
				return Err(failure)
			}
		}
	}
	// Connect itself refuses these, before any handler has seen the message.
	if connect.IsWireError(wire) && wire.Code() == connect.CodeResourceExhausted {
		return protocol.TooLarge.With("%s", Plain(wire.Message()))
	}
	if connect.IsWireError(wire) && wire.Code() == connect.CodeInvalidArgument {
		return protocol.Malformed.With("%s", Plain(wire.Message()))
	}
	return plainly(err)
}
