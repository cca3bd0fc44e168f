package test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/admin"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	"github.com/kestrel-transit/kestrel/internal/sequencer/tapwire"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// impostorSequencer has no key of any kind. It says that it leads the sequencers, and confirms everything.
func impostorSequencer(w http.ResponseWriter, r *http.Request) {
	conn, err := rpc.AcceptFramed(w, r, 1<<20)
	if err != nil {
		return
	}
	defer conn.Close()
	for request := new(kestrelv1.OrderRequest); conn.Receive(request) == nil; {
		response := &kestrelv1.OrderResponse{Term: 1 << 40, Accepting: true}
		if taps := len(request.Requests) / tapwire.TapSize; taps > 0 {
			response.Verdicts = []*kestrelv1.Verdicts{{Group: request.Group, Positions: make([]uint64, taps)}}
		}
		if conn.Send(response) != nil || conn.Flush() != nil {
			return
		}
	}
}

// SECURITY.md: "a node that dials requires the role that it meant to reach", and whoever holds nothing cannot "pose as a node".
// An administrator adds a replica to cluster.json at a wrong address, and then corrects it.
func TestAGatewayNeverBelievesASequencerWithoutACertificate(t *testing.T) {
	w := productionWorld(t, devnet.Config{Base: 1, Sequencers: 1, Gateways: 1, Followers: 1}, time.Second, 0)
	spare, err := w.net.SpareAddresses(3)
	w.must(err)
	wrong := spare[0]
	right := spare[1]
	peer := spare[2]
	socket, err := net.Listen("tcp", wrong)
	w.must(err)
	defer socket.Close()
	go http.Serve(socket, http.HandlerFunc(impostorSequencer))

	list := func(address string) {
		file, err := deploy.Load(w.net.File().Dir())
		w.must(err)
		file.Sequencers = append(file.Sequencers[:1], deploy.Replica{API: address, Peer: peer})
		encoded, err := json.Marshal(file)
		w.must(err)
		w.must(os.WriteFile(filepath.Join(file.Dir(), deploy.FileName), encoded, 0o644))
		time.Sleep(3 * time.Second) // a gateway looks every second
	}
	overdraw := func() error {
		_, err := w.gate.Admit(w.ctx, w.sign(protocol.KindPay, w.alice, w.metro, 1000*startRollup).ticket(), client.NewAttempt())
		return err
	}
	list(wrong)
	w.wantCode("ten times alice's balance, while the wrong address is listed", overdraw(), protocol.InsufficientFunds)
	list(right)
	w.wantCode("ten times alice's balance, once the address is corrected", overdraw(), protocol.InsufficientFunds)
}

// SECURITY.md: a follower's key cannot change the sequencers' membership. Nodes of several roles may share
// a host, and then each has a certificate for it. Here a follower answers at a replica's port while that is down.
func TestTheTokenGoesOnlyToTheRoleThatItWasMeantFor(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	layout := deploy.Layout{
		Base:       []deploy.Replica{{API: "127.0.0.1:1", Peer: "127.0.0.1:2"}},
		Sequencers: []deploy.Replica{{API: socket.Addr().String(), Peer: "127.0.0.1:3"}},
		Followers:  []string{"127.0.0.1:4"},
	}
	file, err := deploy.Init(t.TempDir(), layout, testGenesis())
	if err != nil {
		t.Fatal(err)
	}
	file.Sequencers[0].API = "https://" + socket.Addr().String() // as any address but loopback is taken
	path := file.CertificatePath(pki.Name{Role: deploy.Follower})
	certificate, err := pki.ReadCertificate(path, path)
	if err != nil {
		t.Fatal(err)
	}
	var overheard atomic.Value
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if token, bears := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer "); bears {
			overheard.Store(token)
		}
		w.Header().Set("Content-Type", "application/proto")
	})}
	go server.Serve(tls.NewListener(socket, pki.PublicConfig(certificate)))

	_, _ = admin.Apply(context.Background(), file, admin.Vouch, "sequencer:0")
	if token, _ := file.AdminToken(deploy.Operator); overheard.Load() == token {
		t.Error("`kestrel members vouch sequencer:0` gave the operator's token to the holder of follower:0's certificate")
	}
}

// The holder of a stolen member's key answers at that member's address, after it has been revoked.
func TestNoTokenGoesToARevokedNode(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	layout := deploy.Layout{
		Base:       []deploy.Replica{{API: socket.Addr().String(), Peer: "127.0.0.1:2"}},
		Sequencers: []deploy.Replica{{API: "127.0.0.1:1", Peer: "127.0.0.1:3"}},
	}
	file, err := deploy.Init(t.TempDir(), layout, testGenesis())
	if err != nil {
		t.Fatal(err)
	}
	file.Base[0].API = "https://" + socket.Addr().String()
	path := file.CertificatePath(pki.Name{Role: deploy.Base})
	certificate, err := pki.ReadCertificate(path, path)
	if err != nil {
		t.Fatal(err)
	}
	var tokens atomic.Int32
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			tokens.Add(1)
		}
		w.Header().Set("Content-Type", "application/proto")
	})}
	go server.Serve(tls.NewListener(socket, pki.PublicConfig(certificate)))

	for _, revoked := range [][]string{nil, {"base:0"}} {
		file.Revoked = revoked
		tokens.Store(0)
		_, _ = admin.Apply(context.Background(), file, admin.Vouch, "base:0")
		if given := tokens.Swap(0) > 0; given != (revoked == nil) {
			t.Errorf("with %v revoked, `members vouch` gave the token: %t", revoked, given)
		}
		base := client.NewBase(file.BaseAPIs(), file.Trust(deploy.Base), client.WithToken("secret"))
		briefly, cancel := context.WithTimeout(context.Background(), 3*time.Second)
		_, _ = base.Block(briefly, 1)
		cancel()
		base.Close()
		if given := tokens.Load() > 0; given != (revoked == nil) {
			t.Errorf("with %v revoked, a client gave the token: %t", revoked, given)
		}
	}
}
