package admin

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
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
	if err := checkMajority(nodes, 2, false); err != nil {
		t.Errorf("removing the one that is cut off gives %v", err)
	}
	if err := checkMajority(nodes, 3, true); !errors.Is(err, protocol.Unavailable) {
		t.Errorf("adding one that the majority would need gives %v", err)
	}
	nodes[2].leaderless = false
	if err := checkMajority(nodes, 3, true); err != nil {
		t.Errorf("adding one to a whole group gives %v", err)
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
		return &kestrelv1.GetNodeResponse{Role: deploy.Base, Chain: chain.String(), MaxLevel: 4, Replica: replica}
	}
	old := node(4)
	old.MaxLevel = 3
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

func TestAGroupIsNotLeftToAMemberThatCannotServe(t *testing.T) {
	for notReady, want := range map[string]error{"": nil, "this replica lacks the sequencer's key": protocol.Unavailable} {
		nodes := []Status{
			{Name: "sequencer:0", Up: true, Leads: true, Members: []string{"0", "1"}},
			{Name: "sequencer:1", Up: true, NotReady: notReady},
		}
		if removal, lead := Remove.check(nodes, 0), Lead.check(nodes, 1); !errors.Is(removal, want) || !errors.Is(lead, want) {
			t.Errorf("if the other says %q, remove gives %v, and lead %v", notReady, removal, lead)
		}
	}
}

func TestTheLastBaseNodeWithTheWholePastIsNotRemoved(t *testing.T) {
	nodes := []Status{
		{Name: "base:0", Up: true, Leads: true, Members: []string{"0", "1"}},
		{Name: "base:1", Up: true, Refilling: "fetching old blocks, 9 to go"},
	}
	if removal, lead := Remove.check(nodes, 0), Lead.check(nodes, 1); !errors.Is(removal, protocol.Unavailable) || lead != nil {
		t.Errorf("remove gives %v, and lead %v", removal, lead)
	}
}

// groupOf serves base nodes that have applied so much of the log, or are down if that is negative. The first leads.
func groupOf(t *testing.T, applied ...int) *deploy.File {
	file := &deploy.File{}
	var members []*kestrelv1.Member
	for i := range applied {
		members = append(members, &kestrelv1.Member{Id: uint64(i + 1)})
	}
	for i, index := range applied {
		replica := &kestrelv1.Replica{Id: uint64(i + 1), Leader: 1, Leading: i == 0, Applied: uint64(index), Members: members}
		said := &kestrelv1.GetNodeResponse{Role: deploy.Base, Chain: file.Chain.String(), Replica: replica}
		if index < 0 {
			said = nil
		}
		file.Base = append(file.Base, serveNode(t, said))
	}
	return file
}

func TestAMemberThatHasYetToGetTheLogMakesNoMajority(t *testing.T) {
	for applied, want := range map[int]error{0: protocol.Unavailable, 8: nil} {
		if err := Remove.check(Describe(t.Context(), groupOf(t, 9, 9, applied), deploy.Base), 1); !errors.Is(err, want) {
			t.Errorf("with %d entries applied it gives %v", applied, err)
		}
	}
}

func TestAReplacementIsRefusedBeforeAnybodyIsExcused(t *testing.T) {
	t.Chdir(t.TempDir())
	file := groupOf(t, 9, 9, -1)
	token := file.AdminTokenPath(deploy.Base)
	if err := errors.Join(os.MkdirAll(filepath.Dir(token), 0o700), os.WriteFile(token, []byte(strings.Repeat("a", 64)), 0o600)); err != nil {
		t.Fatal(err)
	}
	// These nodes would fail an excuse with another error.
	if err := Replace(t.Context(), file, "base:2", "base:1"); err == nil || !strings.Contains(err.Error(), "is a member already") {
		t.Errorf("it gives %v", err)
	}
}

// N1601.
func TestOnlyAMemberOfAGroupIsReplaced(t *testing.T) {
	for _, role := range []string{deploy.Office, deploy.Gateway, deploy.Follower} {
		if err := Replace(t.Context(), new(deploy.File), role+":0", role+":1"); !errors.Is(err, ErrUnlisted) {
			t.Errorf("replacing %s:0 gives %v", role, err)
		}
	}
}
