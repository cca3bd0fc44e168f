package admin

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAMemberThatIsCutOffFromItsPeersCountsAsSilent(t *testing.T) {
	nodes := []Status{
		{Name: "base:0", Up: true, Leads: true, Members: []string{"0", "1", "2"}},
		{Name: "base:1", Up: true},
		{Name: "base:2", Up: true, leaderless: true},
		{Name: "base:3", Up: true, leaderless: true},
	}
	if err := checkMajority(nodes, 1, false); !errors.Is(err, protocol.Unavailable) {
		t.Errorf("removing a sound member gives %v", err)
	}
	if err := errors.Join(checkMajority(nodes, 2, false), checkMajority(nodes, 3, true)); err != nil {
		t.Errorf("removing the one that is cut off, or adding another, gives %v", err)
	}
}

func TestWhichNewcomersAreAdded(t *testing.T) {
	two := []string{"0", "1"}
	three := []string{"0", "1", "2"}
	for name, c := range map[string]struct {
		members  []string
		newcomer Status
		want     error
	}{
		"one that waits for a leader":               {three, Status{Up: true, bootstrapID: 7}, nil},
		"one of another group":                      {two, Status{Up: true, bootstrapID: 8}, protocol.Forbidden},
		"one of another group, that polls":          {two, Status{Up: true, polling: true, bootstrapID: 8}, protocol.Unavailable},
		"one that may be frozen":                    {two, Status{}, protocol.Unavailable},
		"one that polls, and leaves the majority":   {two, Status{Up: true, polling: true}, nil},
		"one that polls, perhaps for a mute member": {three, Status{Up: true, polling: true}, protocol.Unavailable},
	} {
		nodes := []Status{{Up: true, Leads: true, Members: c.members, bootstrapID: 7}, {Up: true}, {Up: true}, c.newcomer}
		if err := Add.check(nodes, 3); !errors.Is(err, c.want) {
			t.Errorf("adding %s gives %v, want %v", name, err, c.want)
		}
	}
}

// described is a node that says what it is, and takes no change.
type described struct{ said *kestrelv1.GetNodeResponse }

func (d described) GetNode(context.Context, *kestrelv1.GetNodeRequest) (*kestrelv1.GetNodeResponse, error) {
	return d.said, nil
}

func serveNode(t *testing.T, said *kestrelv1.GetNodeResponse) deploy.Replica {
	mux := http.NewServeMux()
	if said != nil {
		mux.Handle(kestrelv1.NewNodeServiceHandler(described{said}))
	}
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return deploy.Replica{API: server.URL}
}

func TestANewcomerThatCouldNeverVoteIsRefusedBeforeAnyChange(t *testing.T) {
	chain := protocol.Hash{1}
	node := func(id uint64) *kestrelv1.GetNodeResponse {
		replica := &kestrelv1.Replica{Id: id, Leader: 1, Leading: id == 1, Members: []*kestrelv1.Member{{Id: 1}, {Id: 2}, {Id: 3}}}
		return &kestrelv1.GetNodeResponse{Role: deploy.Base, Chain: chain.String(), Level: 2, MaxLevel: 2, Replica: replica}
	}
	old := node(4)
	old.Level = 0
	old.MaxLevel = 0
	foreign := node(4)
	foreign.Chain = protocol.Hash{2}.String()
	for newcomer, want := range map[*kestrelv1.GetNodeResponse]error{old: NotUpgraded, foreign: protocol.WrongChain, node(2): protocol.WrongChain} {
		file := &deploy.File{Chain: chain}
		file.Base = []deploy.Replica{serveNode(t, node(1)), serveNode(t, node(2)), serveNode(t, nil), serveNode(t, newcomer)}
		if err := Add.check(Describe(t.Context(), file, deploy.Base), 3); !errors.Is(err, want) {
			t.Errorf("adding %v gives %v, want %v", newcomer, err, want)
		}
		if err := Replace(t.Context(), file, "base:2", "base:3"); !errors.Is(err, want) {
			t.Errorf("replacing a member with %v gives %v, want %v", newcomer, err, want)
		}
	}
}

func TestARetiredNodeReplacesNobody(t *testing.T) {
	file := &deploy.File{Revoked: []string{"base:1"}}
	retired := &kestrelv1.GetNodeResponse{Role: deploy.Base, Chain: file.Chain.String(), Replica: &kestrelv1.Replica{Id: 2}}
	file.Base = []deploy.Replica{serveNode(t, nil), serveNode(t, retired)}
	if err := Replace(t.Context(), file, "base:0", "base:1"); !errors.Is(err, protocol.Forbidden) {
		t.Errorf("it gives %v", err)
	}
}
