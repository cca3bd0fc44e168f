package bench_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/lab/bench"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

// removeMember asks the first node of a role to take another out of its group.
func removeMember(ctx context.Context, file *deploy.File, role string, number int) error {
	token, err := file.AdminToken(role)
	if err != nil {
		return err
	}
	transport := rpc.WithRoots(file.Roots(role), rpc.NewTransport(nil))
	defer transport.CloseIdleConnections()
	admin := kestrelv1.NewMembershipServiceClient(&http.Client{Transport: rpc.WithToken(transport, token)}, rpc.URL(file.APIs(role)[0]))
	_, err = admin.RemoveMember(ctx, &kestrelv1.RemoveMemberRequest{Id: uint64(deploy.MemberID(number))})
	return err
}

func TestOnlyARetiredNodeNeedNotCatchUp(t *testing.T) {
	t.Parallel()
	dir := script{traffic: time.Second}.write(t)
	running := startClusterFor(t, dir)
	administer := func(ctx context.Context, _ *bench.Stage) error {
		file, err := deploy.Load(running.File().Dir())
		if err != nil {
			return err
		}
		spare, err := running.SpareAddresses(1)
		if err != nil {
			return err
		}
		kill := func(name string) error {
			_, err := running.Do(ctx, "kill", name)
			return err
		}
		layout := file.Layout
		layout.Gateways = slices.Concat(layout.Gateways, spare)
		file.Revoked = []string{"gateway:1", "base:2"}
		return errors.Join(
			removeMember(ctx, file, deploy.Sequencer, 2), // and it goes on running
			kill("gateway:1"),
			kill("base:2"),      // which is revoked, but still a member
			file.Extend(layout), // with a gateway that never starts
		)
	}
	result, err := bench.Run(t.Context(), bench.Options{
		Workload: dir, Out: t.TempDir(), Cluster: running.File().Dir(), Hook: administer, Timeout: 10 * time.Second,
	})
	if err != nil {
		t.Fatal(err)
	}
	var blamed []string
	for _, violation := range result.Report.Violations {
		who, _, _ := strings.Cut(violation, " has all that it needs")
		blamed = append(blamed, who)
	}
	if !slices.Equal(blamed, []string{"P8: base:2", "P8: gateway:2"}) {
		t.Error(result.Report.Summary())
	}
	if retired := result.Report.Retired; !slices.Equal(retired, []string{"sequencer:2", "gateway:1"}) {
		t.Errorf("the report calls %v retired", retired)
	}
}
