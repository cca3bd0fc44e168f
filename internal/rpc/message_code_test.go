package rpc

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAMessageBeginsWithItsCodeHoweverItWasWrapped(t *testing.T) {
	for _, cause := range []error{protocol.Malformed.With("no cursor"), protocol.Pruned, errors.New("no code")} {
		wire, _ := errors.AsType[*connect.Error](ToWire(fmt.Errorf("reading: %w", cause)))
		if !strings.HasPrefix(wire.Message(), string(protocol.CodeOf(cause))+": ") {
			t.Errorf("the message is %q", wire.Message())
		}
	}
}
