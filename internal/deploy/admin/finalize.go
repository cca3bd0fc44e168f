package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// NotUpgraded refuses a step of an upgrade, because an earlier one is not known to be done.
const NotUpgraded protocol.Code = "not_upgraded"

const (
	surveyTimeout = 10 * time.Second
	raiseTimeout  = 5 * time.Second // at one node
	pollInterval  = 100 * time.Millisecond
)

// Finalized is where [Finalize] has left the groups.
type Finalized struct {
	Levels map[string]level.Level `json:"levels"` // by role
	// Remaining lists the groups that the other party has yet to raise.
	Remaining []string `json:"remaining"`
}

// Finalize takes each group whose party's token is at hand to the newest level, provided that
// every node supports that. It is safe to run again.
func Finalize(ctx context.Context, file *deploy.File) (*Finalized, error) {
	cluster, err := surveyUpgraded(ctx, file)
	if err != nil {
		return nil, err
	}
	done := &Finalized{Levels: map[string]level.Level{}, Remaining: []string{}}
	tokens := 0
	for _, role := range []string{deploy.Base, deploy.Sequencer} {
		token, err := file.AdminToken(role)
		if err == nil {
			tokens++
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("reading the administrator's token: %w", err)
		}
		done.Levels[role] = cluster.GroupLevel(role)
		switch {
		case done.Levels[role] >= health.TopLevel(role):
		case err != nil:
			done.Remaining = append(done.Remaining, role)
		default:
			if err := raise(ctx, file, role, token); err != nil {
				return nil, fmt.Errorf("raising the level of the %s group, which is safe to try again: %w", role, err)
			}
			done.Levels[role] = health.TopLevel(role)
		}
	}
	if tokens == 0 {
		return nil, protocol.Forbidden.With("this needs an administrator's token: %s or %s", file.AdminTokenPath(deploy.Base), file.AdminTokenPath(deploy.Sequencer))
	}
	return done, nil
}

// surveyUpgraded asks every node, and refuses unless all support the newest level.
func surveyUpgraded(ctx context.Context, file *deploy.File) (*health.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	cluster := health.Check(ctx, health.Cluster{Layout: &file.Layout, Chain: file.Chain, Retired: file.Revoked, Trust: file.Trust})
	if obstacles := cluster.Obstacles(); obstacles != nil {
		return nil, NotUpgraded.With("every node must support the new levels, but %s. Upgrade and start each, or replace and retire it",
			rpc.Plain(strings.Join(obstacles, "; ")))
	}
	return cluster, nil
}

// raise goes from member to member, since the lead may move meanwhile.
func raise(ctx context.Context, file *deploy.File, role, token string) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	httpClient := bearing(token, file, role)
	addresses := file.ServingAPIs(role)
	if len(addresses) == 0 {
		return protocol.NotFound.With("the cluster file lists no %s node", role)
	}
	for {
		for _, address := range addresses {
			attempt, cancel := context.WithTimeout(ctx, raiseTimeout)
			_, err := kestrelv1.NewLevelServiceClient(httpClient, rpc.URL(address)).RaiseLevel(attempt, &kestrelv1.RaiseLevelRequest{})
			cancel()
			err = rpc.FromWire(err)
			if err == nil || protocol.CodeOf(err).Class() == protocol.Refused || !await.Sleep(ctx, pollInterval) {
				return err // as it is: Finalize names the group
			}
		}
	}
}
