package admin

import (
	"context"
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/protocol"
)

// NotUpgraded refuses a step of an upgrade, because an earlier one is not known to be done.
const NotUpgraded protocol.Code = "not_upgraded"

const (
	surveyTimeout = 10 * time.Second
	pollInterval  = 100 * time.Millisecond
)

// CheckRelease asks every node, and refuses unless all run this release.
func CheckRelease(ctx context.Context, file *deploy.File) error {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	cluster := health.Check(ctx, health.Cluster{Layout: &file.Layout, Chain: file.Chain, Retired: file.Revoked, Trust: file.Trust})
	if obstacles := cluster.Obstacles(); obstacles != nil {
		return NotUpgraded.With("every node must run this release, but %s. Upgrade and start each, or replace and retire it",
			rpc.Plain(strings.Join(obstacles, "; ")))
	}
	return nil
}
