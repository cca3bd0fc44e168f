package bench

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// floodedBase answers a call that has only the exit. Any other waits for a block that never comes.
type floodedBase struct {
	kestrelv1.UnimplementedBaseServiceHandler
	t *testing.T
}

func (b floodedBase) Submit(ctx context.Context, request *kestrelv1.SubmitRequest) (*kestrelv1.SubmitResponse, error) {
	txs := request.GetTransactions()
	if slices.ContainsFunc(txs, func(tx []byte) bool { return string(tx) == "exit" }) {
		if len(txs) == 1 {
			return &kestrelv1.SubmitResponse{Results: []*kestrelv1.SubmitResult{{Id: protocol.Hash{1}.String(), Height: 1}}}, nil
		}
		b.t.Error("the exit shares a call with the flood")
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

// The flood is never answered, so no clock decides which comes first.
func TestExitIsAnsweredBeforeAnEarlierFlood(t *testing.T) {
	_, handler := kestrelv1.NewBaseServiceHandler(floodedBase{t: t})
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()

	exit := 50 * int(protocol.DefaultSpace.ForcedPerAccount)
	r := newRun(Options{})
	r.workload = &workload.Workload{
		Spec: workload.Spec{Accounts: 2},
		Rows: append(slices.Repeat([]workload.Row{{Kind: workload.ForcePay}}, exit), workload.Row{Kind: workload.Exit, From: 1}),
	}
	r.History = audit.NewHistory(r.workload, nil, 0)
	r.Auditor = new(audit.Auditor)
	r.File = &deploy.File{Layout: deploy.Layout{Base: []deploy.Replica{{API: server.URL}}}}
	p := newPoster(r)
	for row := range exit {
		p.add(row, []byte("flood"))
	}
	p.add(exit, []byte("exit"))

	ctx, stop := context.WithCancel(t.Context())
	var posting sync.WaitGroup
	posting.Go(func() { p.run(ctx) })
	for r.Answered() == 0 && !t.Failed() {
		time.Sleep(time.Millisecond)
	}
	stop()
	posting.Wait()
	if answer := r.History.Answers[exit]; r.Answered() != 1 || answer.Reply != audit.Accepted {
		t.Errorf("%d rows were answered, and the exit with %+v", r.Answered(), answer)
	}
}
