package test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// foreignCluster has the same roles as the world's, and other authorities.
func (w *world) foreignCluster() *deploy.File {
	w.Helper()
	file, err := deploy.Init(w.TempDir(), w.net.File().Layout, testGenesis())
	w.must(err)
	return file
}

// showing returns a Dial that asks for a role, and shows the certificate of a
// node of holder's whether or not it is wanted. With no holder it shows none.
func (w *world) showing(holder *deploy.File, node, role string) rpc.Dial {
	w.Helper()
	certificate := new(tls.Certificate)
	if name, _ := pki.ParseName(node); holder != nil {
		var err error
		certificate, err = pki.ReadCertificate(holder.CertificatePath(name), holder.CertificatePath(name))
		w.must(err)
	}
	dialer := &tls.Dialer{Config: &tls.Config{
		ServerName: role + ".kestrel.internal", RootCAs: w.net.File().Authority(role),
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil },
	}}
	return func(ctx context.Context, address string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", address)
	}
}

// orderVia opens the stream on which a gateway hands over payments, and waits for a word on it.
func (w *world) orderVia(dial rpc.Dial, address string) error {
	ctx, hangUp := context.WithCancel(w.ctx)
	defer hangUp()
	conn, err := rpc.DialFramed(ctx, rpc.NewFramedTransport(dial), "http://"+address+rpc.FramedOrderPath, 1<<10)
	if err != nil {
		return err
	}
	defer conn.Close()
	return conn.Receive(new(kestrelv1.OrderResponse))
}

func TestOnlyAGatewayMayOrder(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	file := w.net.File()
	order := func(holder *deploy.File, node string) error {
		return w.orderVia(w.showing(holder, node, deploy.Sequencer), file.Sequencers[0].API)
	}
	w.must(order(file, "gateway:0"))
	w.wantCode("plaintext", w.orderVia(nil, file.Sequencers[0].API), protocol.Forbidden)
	w.wantCode("no certificate", order(nil, ""), protocol.Forbidden)
	w.wantCode("a follower", order(file, "follower:0"), protocol.Forbidden)
	w.wantCode("a sequencer", order(file, "sequencer:1"), protocol.Forbidden)
	if order(file, "base:0") == nil || order(w.foreignCluster(), "gateway:0") == nil {
		t.Error("a certificate from another authority was accepted")
	}

	revoking, err := deploy.Load(file.Dir())
	w.must(err)
	revoking.Revoked = []string{"gateway:1"}
	encoded, err := json.Marshal(revoking)
	w.must(err)
	w.must(os.WriteFile(filepath.Join(file.Dir(), deploy.FileName), encoded, 0o644))
	w.do("kill", "sequencer:0")
	w.do("start", "sequencer:0")
	w.until("the replica to be back", func() bool { return order(file, "gateway:0") == nil })
	if order(file, "gateway:1") == nil {
		t.Error("a revoked gateway was accepted")
	}
}

// isHeardAs does the handshake with member 0 of a group, and reports whether the replica itself answers.
func (w *world) isHeardAs(dial rpc.Dial, role string, number int) bool {
	w.Helper()
	file := w.net.File()
	conn, err := dial(w.ctx, file.Replicas(role)[0].Peer)
	w.must(err) // in TLS 1.3 a caller hears of its refusal only afterwards
	defer conn.Close()
	// The group's name is wrong, so a replica answers "refused", and has not been lied to.
	_ = wire.WriteHello(conn, wire.Hello{Group: "none", From: file.Members(role)[number], To: deploy.MemberID(0)})
	reply := make([]byte, 1)
	_, err = io.ReadFull(conn, reply)
	return err == nil && reply[0] != 'H' // which begins the word that plaintext gets
}

func TestOnlyAMemberMaySpeakRaftAndOnlyForItself(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	file := w.net.File()
	foreign := w.foreignCluster()
	for role, otherGroup := range map[string]string{deploy.Base: deploy.Sequencer, deploy.Sequencer: deploy.Base} {
		if !w.isHeardAs(w.showing(file, role+":1", role), role, 1) {
			t.Fatalf("%s:1 is not heard", role)
		}
		for who, dial := range map[string]rpc.Dial{
			"plaintext":                rpc.DialTCP,
			"no certificate":           w.showing(nil, "", role),
			"a gateway":                w.showing(file, "gateway:1", role),
			"the other group's member": w.showing(file, otherGroup+":1", role),
			"another cluster's member": w.showing(foreign, role+":1", role),
			"member 2":                 w.showing(file, role+":2", role),
		} {
			if w.isHeardAs(dial, role, 1) {
				t.Errorf("%s was heard as %s:1", who, role)
			}
		}
	}
}

func TestANodeTalksOnlyToTheRoleThatItDialled(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	file := w.net.File()
	gateway, err := file.Identity(pki.Name{Role: deploy.Gateway})
	w.must(err)
	for _, c := range []struct {
		wanted, found string
		trusted       bool
	}{
		{file.Sequencers[0].API, file.Sequencers[0].API, true},
		{file.Sequencers[0].API, file.Followers[0], false},
		{file.Base[0].API, file.Sequencers[0].API, false},
	} {
		diverted := func(ctx context.Context, _ string) (net.Conn, error) { return rpc.DialTCP(ctx, c.found) }
		conn, err := file.Dial(gateway, diverted)(w.ctx, c.wanted)
		if _, distrusted := errors.AsType[*tls.CertificateVerificationError](err); distrusted == c.trusted {
			t.Errorf("%+v: %v", c, err)
		} else if err == nil {
			conn.Close()
		}
	}
}

// httpStatus makes a call in JSON over TLS, with a token if there is one.
func (w *world) httpStatus(role, path, token string) int {
	w.Helper()
	transport := rpc.WithRoots(w.net.File().Authority(role), rpc.NewTransport(nil))
	defer transport.CloseIdleConnections()
	request, err := http.NewRequestWithContext(w.ctx, http.MethodPost, "https://"+w.net.File().APIs(role)[0]+path, strings.NewReader("{}"))
	w.must(err)
	request.Header.Set("Content-Type", "application/json")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := transport.RoundTrip(request)
	w.must(err)
	response.Body.Close()
	return response.StatusCode
}

func TestOnlyAPartysAdministratorMayAdminister(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	file := w.net.File()
	for role, paths := range map[string][]string{
		deploy.Base:      {kestrelv1.BaseServiceReorgProcedure, kestrelv1.MembershipServiceRemoveMemberProcedure},
		deploy.Sequencer: {kestrelv1.CensorServiceCensorProcedure, kestrelv1.MembershipServiceRemoveMemberProcedure},
		deploy.Gateway:   {"/debug/pprof/heap"},
		deploy.Follower:  {"/debug/pprof/"},
	} {
		right, err := file.AdminToken(role)
		w.must(err)
		otherParty, err := file.AdminToken(map[bool]string{true: deploy.Operator, false: deploy.Base}[role == deploy.Base])
		w.must(err)
		for _, path := range paths {
			for _, wrong := range []string{"", "guess", otherParty, file.Parties[deploy.PartyOf(role)].Admin.String()} {
				if status := w.httpStatus(role, path, wrong); status != http.StatusForbidden {
					t.Errorf("%s of a %s, with the token %q: %d", path, role, wrong, status)
				}
			}
			if status := w.httpStatus(role, path, right); status == http.StatusForbidden || status == http.StatusNotFound {
				t.Errorf("%s of a %s, with the right token: %d", path, role, status)
			}
		}
	}

	careless := client.NewBase([]string{"http://192.0.2.1:1"}, client.WithToken("secret"), client.WithDial(func(context.Context, string) (net.Conn, error) {
		t.Error("a token was about to cross a network in the clear")
		return nil, protocol.Forbidden
	}))
	_, _, err := careless.Chain(w.ctx)
	w.wantCode("a token without TLS", err, protocol.Forbidden)
}

func TestThePublicHasTLSOnEveryPort(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	file := w.net.File()
	for _, node := range w.net.Nodes() {
		roots, err := pki.ReadRoots(file.AuthorityPath(node.Role))
		w.must(err)
		for _, c := range []struct {
			offered []string
			major   int
		}{{nil, 1}, {[]string{"http/1.1"}, 1}, {[]string{"h2", "http/1.1"}, 2}} {
			transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, NextProtos: c.offered}, ForceAttemptHTTP2: c.major == 2}
			response, err := (&http.Client{Transport: transport}).Get("https://" + node.API + "/metrics")
			w.must(err)
			response.Body.Close()
			transport.CloseIdleConnections()
			if response.StatusCode != http.StatusOK || response.ProtoMajor != c.major {
				t.Errorf("%s, offered %v: %s in %s", node.Name, c.offered, response.Status, response.Proto)
			}
		}
		http2 := &http.Client{Transport: rpc.WithRoots(roots, rpc.NewTransport(nil))}
		_, err = kestrelv1.NewNodeServiceClient(http2, "https://"+node.API, connect.WithGRPC()).GetNode(w.ctx, &kestrelv1.GetNodeRequest{})
		w.must(err)
		if _, err := tls.Dial("tcp", node.API, &tls.Config{RootCAs: roots, MaxVersion: tls.VersionTLS12}); err == nil {
			t.Errorf("%s speaks TLS 1.2", node.Name)
		}
	}

	base := "https://" + file.Base[0].API
	gateway := "https://" + file.Gateways[0]
	gate := client.NewGate([]string{gateway}, file.Trust(deploy.Gateway))
	defer gate.Close()
	_, err := gate.Tap(w.ctx, w.sign(protocol.KindPay, w.alice, w.metro, 275).bytes)
	w.must(err)

	rider := func(status int, code protocol.Code, flags ...string) {
		t.Helper()
		wantExit(w.ctx, t, status, code, append([]string{"transfer", "bob", "carol", "1", "--wallet", t.TempDir(), "--base", base}, flags...)...)
	}
	rider(0, "", "--dir", file.Dir())
	rider(0, "", "--ca", file.AuthorityPath(deploy.Base))
	rider(1, protocol.BadKey)
	rider(1, protocol.BadKey, "--ca", file.AuthorityPath(deploy.Operator))
	rider(1, protocol.BadKey, "--operator-ca", file.AuthorityPath(deploy.Base))
}

func TestAPublicCertificateIsShownOnlyToThePublic(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	file := w.net.File()
	foreign := w.foreignCluster()
	public := foreign.CertificatePath(pki.Name{Role: deploy.Sequencer})
	w.do("kill", "sequencer:0")
	node, _ := background(w.ctx, t, "sequencer", "0", "--dir", file.Dir(), "--tls-cert", public, "--tls-key", public)
	w.until("the public certificate", func() bool {
		_, err := client.Describe(w.ctx, "https://"+file.Sequencers[0].API, foreign.Trust(deploy.Sequencer))
		return err == nil
	})
	w.must(w.orderVia(w.showing(file, "gateway:0", deploy.Sequencer), file.Sequencers[0].API))
	stopWith(t, node, syscall.SIGTERM)
}

func TestNodesRefuseKeysThatAreExposedOrNotTheirs(t *testing.T) {
	ctx := acquireSlot(t)
	dir := t.TempDir()
	try := func(status int, code protocol.Code, line string) {
		t.Helper()
		wantExit(ctx, t, status, code, append(strings.Fields(line), "--dir", dir)...)
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, known := range []string{"alice", unlisted(7).Key().String()} {
		accounts := filepath.Join(t.TempDir(), "accounts.csv")
		must(os.WriteFile(accounts, fmt.Appendf(nil, "account,rollup,base\n%s,10,5\n", known), 0o600))
		try(1, protocol.BadKey, "init --accounts "+accounts)
	}
	try(0, "", "init --development")
	secrets := filepath.Join(dir, "secrets")
	for name, line := range map[string]string{
		"base/base-0.pem": "base 0", "base/admin.token": "reorg", "base/authority.pem": "certify base:1",
		"operator/sequencer.key": "sequencer 0", "operator/admin.token": "members lead sequencer:0",
	} {
		must(os.Chmod(filepath.Join(secrets, name), 0o640))
		if os.Geteuid() == 0 { // whose own secrets a group may read
			must(os.Chown(filepath.Join(secrets, name), 1, 1))
		}
		try(1, pki.KeyExposed, line)
	}

	gateway := filepath.Join(secrets, "operator/gateway-0.pem")
	must(os.Rename(filepath.Join(secrets, "operator/follower-0.pem"), gateway))
	try(1, protocol.BadKey, "gateway 0")
	try(1, protocol.NotFound, "follower 0")
	must(os.Rename(filepath.Join(secrets, "base/base-2.pem"), gateway))
	try(1, protocol.BadKey, "gateway 0")
	try(1, protocol.NotFound, "certify gateway:2")
	try(1, protocol.Malformed, "certify gateway:0 --host sequencer.kestrel.internal")
	try(0, "", "certify gateway:0")
	file, err := deploy.Load(dir)
	must(err)
	_, err = file.Identity(pki.Name{Role: deploy.Gateway})
	must(err)
	try(2, "usage", "follower --listen 0.0.0.0:0 --base 127.0.0.1:1 --genesis "+file.GenesisPath())

	// A genesis that did not come from init is held to the same rule.
	handmade := testGenesis()
	_, err = deploy.Init(t.TempDir(), file.Layout, handmade)
	must(err)
	handmade.Params.Development = false
	must(os.WriteFile(file.GenesisPath(), handmade.Encode(), 0o644))
	try(1, protocol.BadKey, "follower --listen 127.0.0.1:0 --base 127.0.0.1:1 --genesis "+file.GenesisPath())
}

func TestNoSecretReachesALog(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	file := w.net.File()
	// One node of each role says all that it can.
	var talkers []*exec.Cmd
	for _, role := range deploy.Roles {
		w.do("kill", role+":0")
		log, err := os.Create(filepath.Join(w.net.LogDir(), role+"-debug.log"))
		w.must(err)
		defer log.Close()
		talker := exec.CommandContext(w.ctx, devnettest.Binary(t), role, "0", "--dir", file.Dir(), "--log-level=debug")
		talker.Stdout = log
		talker.Stderr = log
		w.must(talker.Start())
		talkers = append(talkers, talker)
		w.until("a "+role, func() bool {
			node, err := client.Describe(w.ctx, file.APIs(role)[0])
			return err == nil && node.NotReady == ""
		})
	}
	for _, role := range deploy.Roles {
		for _, party := range []string{deploy.Base, deploy.Operator} {
			token, err := file.AdminToken(party)
			w.must(err)
			w.httpStatus(role, "/debug/pprof/", token)
			w.httpStatus(role, kestrelv1.BaseServiceReorgProcedure, token)
		}
	}
	w.isHeardAs(w.showing(file, "sequencer:2", deploy.Sequencer), deploy.Sequencer, 1)
	w.final(w.tapped(w.sign(protocol.KindPay, w.alice, w.metro, 275)))
	for _, talker := range talkers {
		stopWith(t, talker, syscall.SIGTERM)
	}

	var public []byte
	logs, _ := filepath.Glob(filepath.Join(w.net.LogDir(), "*"))
	for _, path := range append(logs, filepath.Join(file.Dir(), deploy.FileName)) {
		text, err := os.ReadFile(path)
		w.must(err)
		public = append(public, text...)
	}
	secrets := w.secretLines(filepath.Join(file.Dir(), "secrets"))
	if !bytes.Contains(public, []byte("claims to be member")) || len(secrets) != 16 {
		t.Fatalf("the logs lack the refusal, or %d secrets are not the 16 that a cluster has", len(secrets))
	}
	for path, line := range secrets {
		if bytes.Contains(public, []byte(line)) {
			t.Errorf("%s is in a log, or in the cluster file", path)
		}
	}
}

// secretLines returns a telling piece of each file in dir, and checks that all are private.
func (w *world) secretLines(dir string) map[string]string {
	lines := map[string]string{}
	w.must(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		w.must(err)
		if info, err := entry.Info(); err != nil || info.Mode().Perm()&0o077 != 0 {
			w.Errorf("%s is not private: %v", path, err)
		}
		if entry.IsDir() {
			return nil
		}
		text, err := os.ReadFile(path)
		_, key, isPEM := strings.Cut(string(text), "-----BEGIN PRIVATE KEY-----\n")
		lines[path] = strings.TrimSpace(string(text))
		if isPEM {
			lines[path] = strings.Fields(key)[1] // the first line is mostly the same in every key
		}
		return err
	}))
	return lines
}
