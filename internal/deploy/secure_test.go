package deploy

import (
	"bytes"
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/versioned"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
	"github.com/kestrel-transit/kestrel/internal/raft/wire/wirepb"
	"github.com/kestrel-transit/kestrel/internal/rpc/listener"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
)

func TestAMemberOfAnotherReleaseIsNamedOnce(t *testing.T) {
	var hello, said bytes.Buffer
	if err := wire.WriteFrame(&hello, versioned.Marshal(&wirepb.Hello{Version: wire.PeerVersion - 1}), nil); err != nil {
		t.Fatal(err)
	}
	check := peerCheck(slog.New(slog.NewTextHandler(&said, nil)))
	for range 3 {
		err := check(listener.Caller{Node: pki.Name{Role: Base, Number: 1}}, bytes.NewReader(hello.Bytes()))
		if !errors.Is(err, wire.ErrVersion) {
			t.Fatalf("an older release's handshake got %v", err)
		}
		if check(listener.Caller{Node: pki.Name{Role: Base, Number: 2}}, strings.NewReader("")) == nil {
			t.Fatal("a member that hung up was let in")
		}
	}
	if log := said.String(); strings.Count(log, "\n") != 1 || !strings.Contains(log, "member=base:1") {
		t.Errorf("the log should name base:1, once, and has %q", log)
	}
}
