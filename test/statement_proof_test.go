package test

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// W5.
func TestNoFollowerTalksAStatementOutOfItsProof(t *testing.T) {
	w := newWorld(t, oneNodeOfEach())
	s := w.shell()
	file := w.net.File()
	stale, err := w.follower.Account(w.ctx, w.metro.Key(), nil)
	w.must(err)
	s.run("pay alice metro 50 --wait=final")
	forged := proto.CloneOf(stale)
	forged.Height = uint64(w.tip().Height)
	hiding := func(closing uint64, account *kestrelv1.GetAccountResponse) string {
		period := &kestrelv1.StatementPeriod{OpeningBalance: uint64(startRollup), ClosingHeight: closing, ClosingBalance: uint64(startRollup)}
		told := lies{kestrelv1.FollowerServiceGetStatementProcedure: always(&kestrelv1.GetStatementResponse{Period: period})}
		if account != nil {
			told[kestrelv1.FollowerServiceGetAccountProcedure] = always(account)
		}
		return w.liar(file.Followers[0], told)
	}
	for name, liar := range map[string]string{
		"a false proof":            hiding(1<<30, forged),
		"an old proof":             hiding(1<<30, stale),
		"a denial of the account":  hiding(1<<30, &kestrelv1.GetAccountResponse{Height: forged.Height}),
		"a period that ends early": hiding(1, nil),
		"a period with no end":     hiding(uint64(protocol.Never), nil),
	} {
		if status, last := s.try("statement metro --timeout 2s --dir %s --follower %s", file.Dir(), liar); status == 0 {
			t.Errorf("with %s, the statement ends with %+v", name, last)
		}
	}
	closing := s.run("statement metro --dir %s --follower %s,%s", file.Dir(), hiding(1<<30, forged), file.Followers[0])
	s.check(closing.Proved, closing)
}

// N1351.
func TestAStatementThatHasEndedIsBelievedThoughTheTimeGoesBack(t *testing.T) {
	w := newWorld(t, oneNodeOfEach())
	w.waitBlocks(2)
	end := time.UnixMilli(int64(w.tip().TimeMs)).Add(time.Second).Truncate(time.Second)
	w.until("the period's end", func() bool { return int64(w.tip().TimeMs) >= end.UnixMilli() })
	lastRight := w.tip().Height
	w.waitBlocks(protocol.FinalityDepth + 1)
	backdate := func(ctx context.Context, request *kestrelv1.GetBlockRequest) (*kestrelv1.GetBlockResponse, error) {
		header, err := w.base.Header(ctx, protocol.Height(request.Height))
		if header.Height > lastRight {
			header.TimeMs -= uint64(time.Hour.Milliseconds())
		}
		return &kestrelv1.GetBlockResponse{Header: rpc.Header(&header)}, err
	}
	const procedure = kestrelv1.BaseServiceGetBlockProcedure
	slow := w.liar(w.api("base:0"), lies{procedure: connect.NewUnaryHandlerSimple(procedure, backdate)})
	closing := w.shell().run("statement metro --to %s --dir %s --base %s", end.Format(time.RFC3339), w.net.File().Dir(), slow)
	w.shell().check(closing.Complete, closing)
}
