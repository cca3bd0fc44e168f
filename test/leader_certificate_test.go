package test

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	"github.com/kestrel-transit/kestrel/protocol"
)

// issueShortLived signs a node's certificate again, so that it runs out at the given time.
func (w *world) issueShortLived(name pki.Name, expires time.Time) {
	w.Helper()
	path := w.net.File().CertificatePath(name)
	own, err := pki.ReadCertificate(path, path)
	w.must(err)
	authorityPath := filepath.Join(filepath.Dir(path), "authority.pem")
	authority, err := pki.ReadCertificate(authorityPath, authorityPath)
	w.must(err)
	template := *own.Leaf
	template.NotAfter = expires
	encoded, err := x509.CreateCertificate(rand.Reader, &template, authority.Leaf, own.Leaf.PublicKey, authority.PrivateKey)
	w.must(err)
	key, err := x509.MarshalPKCS8PrivateKey(own.PrivateKey)
	w.must(err)
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
	w.must(os.WriteFile(path, append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
}

// Connections outlive certificates, so a leader whose certificate has run out keeps its
// peers. But no gateway can connect to it again, and it never gives up the lead.
func TestOneExpiredReplicaDoesNotShutTheGates(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	expires := time.Now().Add(15 * time.Second)
	w.do("kill", "sequencer:0")
	w.issueShortLived(pki.Name{Role: deploy.Sequencer, Number: 0}, expires)
	w.do("start", "sequencer:0")
	w.must(w.net.WaitReady(w.ctx))
	w.shell().run("members lead sequencer:0")
	w.tap(w.sign(protocol.KindPay, w.alice, w.metro, 275))
	time.Sleep(time.Until(expires) + 2*time.Second)

	for _, gateway := range []string{"gateway:0", "gateway:1"} {
		w.do("kill", gateway)
		w.do("start", gateway)
	}
	ctx, cancel := context.WithTimeout(w.ctx, 30*time.Second)
	defer cancel()
	fare := w.sign(protocol.KindPay, w.alice, w.metro, 275)
	var err error
	for ctx.Err() == nil {
		if _, err = w.gate.Tap(ctx, fare.bytes); err == nil {
			return
		}
		time.Sleep(pollEvery)
	}
	leader, _ := w.net.Leader(w.ctx, deploy.Sequencer)
	t.Errorf("no confirmation for 30 s, with two sound replicas; %s leads: %v", leader, err)

	// The others could have served all along.
	w.do("kill", "sequencer:0")
	w.tap(fare)
}
