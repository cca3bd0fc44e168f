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

// Finalized is where [Finalize] has left the cluster.
type Finalized struct {
	Levels map[string]level.Level `json:"levels"` // by role, of which only the sequencer has any
	// Remaining has the sequencer's role if its level is still to be raised, with the operator's token.
	Remaining []string `json:"remaining"`
}

// Finalize makes sure that every node runs this release, and then ends the rules of earlier ones in the sequencer. It is safe to run again.
func Finalize(ctx context.Context, file *deploy.File) (*Finalized, error) {
	cluster, err := surveyUpgraded(ctx, file)
	if err != nil {
		return nil, err
	}
	done := &Finalized{Levels: map[string]level.Level{deploy.Sequencer: cluster.SequencerLevel()}, Remaining: []string{}}
	if !cluster.Unraised() {
		return done, nil
	}
	token, err := file.AdminToken(deploy.Sequencer)
	if errors.Is(err, fs.ErrNotExist) {
		done.Remaining = append(done.Remaining, deploy.Sequencer)
		return done, nil
	} else if err != nil {
		return nil, fmt.Errorf("reading the administrator's token: %w", err)
	}
	if err := raise(ctx, file, deploy.Sequencer, token); err != nil {
		return nil, fmt.Errorf("raising the level of the sequencer group, which is safe to try again: %w", err)
	}
	done.Levels[deploy.Sequencer] = level.Newest
	return done, nil
}

// surveyUpgraded asks every node, and refuses unless all run this release.
func surveyUpgraded(ctx context.Context, file *deploy.File) (*health.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	cluster := health.Check(ctx, health.Cluster{Layout: &file.Layout, Chain: file.Chain, Retired: file.Revoked, Trust: file.Trust})
	if obstacles := cluster.Obstacles(); obstacles != nil {
		return nil, NotUpgraded.With("every node must run this release, but %s. Upgrade and start each, or replace and retire it",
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
