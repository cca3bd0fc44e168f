package bench

import (
	"context"
	"net/http"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// vouchSlack is how many blocks a node that was in touch may have had yet to apply.
const vouchSlack = 2

// vouchIfSafe does what the runbook asks of an administrator once most base disks
// have been wiped: vouch for the node that is left, but only if it is current.
func (r *run) vouchIfSafe(ctx context.Context) {
	wiped := slices.ContainsFunc(r.injected(), func(f Injected) bool { return f.Do == workload.Wipe })
	if !wiped || !r.whole(deploy.Base) {
		return
	}
	nodes := r.nodes(deploy.Base)
	tip := r.Auditor.Status().Tip.Height
	var survivor *devnet.Node
	empty := 0
	for i, node := range nodes {
		switch description := r.probe(ctx, node); {
		case description == nil || description.GetReplica().GetLeader() != 0:
			return
		case description.GetReplica().GetCommitted() == 0:
			empty++
		case protocol.Height(description.GetHeight())+vouchSlack >= tip:
			survivor = &nodes[i]
		}
	}
	token, err := r.File.AdminToken(deploy.Base)
	if err != nil || survivor == nil || 2*empty <= len(nodes) {
		return
	}
	transport := rpc.WithRoots(r.File.Roots(deploy.Base), rpc.NewTransport(nil))
	transport.TLSClientConfig.VerifyConnection = pki.Require(deploy.Base, r.File.Revoked)
	defer transport.CloseIdleConnections()
	admin := kestrelv1.NewMembershipServiceClient(&http.Client{Transport: rpc.WithToken(transport, token), Timeout: probeTime}, rpc.URL(survivor.API))
	if _, err := admin.Vouch(ctx, &kestrelv1.VouchRequest{}); err == nil {
		r.Note("vouch", survivor.Name)
	}
}
