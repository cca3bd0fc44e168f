package rpc

import (
	"errors"
	"strings"
	"testing"

	"connectrpc.com/connect"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAServersWordsComeOutBoundedAndPrintable(t *testing.T) {
	for _, text := range []string{"no\nstate  final", "\x1b[2K", "\u009b2K", "\x9b2K", "\u202elanif", strings.Repeat("a", 1<<20)} {
		for code, errs := range map[protocol.Code][]error{
			protocol.Expired:   {Err(&kestrelv1.Failure{Code: "expired", Detail: text})},
			protocol.Malformed: {FromWire(connect.NewWireError(connect.CodeInvalidArgument, errors.New(text)))},
			protocol.OutcomeUnknown: {
				Err(&kestrelv1.Failure{Code: text}),
				Err(&kestrelv1.Failure{}),
				FromWire(connect.NewWireError(connect.CodeInternal, errors.New(text))),
				FromWire(errors.New(text)),
			},
		} {
			for _, err := range errs {
				if protocol.CodeOf(err) != code || strings.Contains(err.Error(), text) || len(err.Error()) > 4<<10 {
					t.Errorf("%.20q came out as %.60q, under %.20q", text, err, protocol.CodeOf(err))
				}
			}
		}
	}
}
