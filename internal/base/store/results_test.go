package store

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/base/receipts"
	"github.com/kestrel-transit/kestrel/internal/burnlog"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/lab/basefixture"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestTheEndOfEachRunOfSettlementIsKeptUntilItIsCompared(t *testing.T) {
	dir := disk.Dir(t.TempDir())
	path := filepath.Join(string(dir), resultsFile)
	expect := func(want ...protocol.Height) {
		t.Helper()
		var heights []protocol.Height
		for _, own := range must(loadResults(dir))(t).ends {
			heights = append(heights, own.height)
		}
		if !slices.Equal(heights, want) {
			t.Fatalf("the note has the results of %v, want %v", heights, want)
		}
	}
	// Two snapshots skip blocks, and then a restart replays some.
	for _, height := range []protocol.Height{1, 2, 10, 11, 20, 21, 22, 20, 21} {
		must(0, must(loadResults(dir))(t).add(&protocol.Commitment{Height: height}, false))(t)
	}
	expect(2, 11, 22)

	err := must(loadResults(dir))(t).Compare(func(height protocol.Height) (protocol.Commitment, bool) {
		return protocol.Commitment{Height: height}, height == 11
	})
	if err != nil {
		t.Fatal(err)
	}
	expect(2, 22)

	other := func(height protocol.Height) (protocol.Commitment, bool) {
		return protocol.Commitment{Height: height, Burns: 1}, true
	}
	if err := must(loadResults(dir))(t).Compare(other); !errors.Is(err, ErrDiverged) {
		t.Errorf("another result gives %v", err)
	}

	// Damage to the note must not halt a sound node.
	sound := must(os.ReadFile(path))(t)
	for i := range 1 + 2*resultSize {
		flipped := slices.Clone(sound)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, sound[:i]} {
			if err := os.WriteFile(path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			expect()
		}
	}
}

func TestNoReceiptOutlivesAPowerCutWithoutTheNoteOfItsResult(t *testing.T) {
	log := slog.New(slog.DiscardHandler)
	dir := new(disktest.Disk)
	s := New(Files{
		Blocks: noArchive{}, Burns: must(burnlog.Open(dir, BurnLogDir))(t),
		receipts: must(openReceiptTables(dir, log))(t), results: must(loadResults(dir))(t),
	}, basefixture.Genesis(t, time.Hour), log, nil)
	must(0, s.AddSettled(&protocol.Commitment{Height: 1}, &BlockReceipts{all: []receipts.Record{{BatchHeight: 1}}}, nil))(t)
	if ends := must(loadResults(dir.Synced()))(t).ends; len(ends) != 1 {
		t.Errorf("after a power cut the note has %v", ends)
	}
}

// headerPeer is a base node that has pruned every block.
type headerPeer struct {
	kestrelv1.UnimplementedBaseServiceHandler
	headers []protocol.Header
}

func (p headerPeer) GetBlock(_ context.Context, request *kestrelv1.GetBlockRequest) (*kestrelv1.GetBlockResponse, error) {
	return &kestrelv1.GetBlockResponse{Header: rpc.Header(&p.headers[request.Height])}, nil
}

func TestASeamStaysOpenIfTheHeadersAboveItRecordAnotherResult(t *testing.T) {
	genesis := basefixture.Genesis(t, time.Hour)
	finality := genesis.Params.Depths.Finality
	headers := []protocol.Header{{TxHash: protocol.TxHash(nil)}}
	for height := protocol.Height(1); height <= 3*finality; height++ {
		settled := protocol.Commitment{Height: height - min(height, finality)}
		headers = append(headers, protocol.Header{Height: height, Parent: headers[height-1].Hash(), TxHash: protocol.TxHash(nil), Settled: settled})
	}
	_, handler := kestrelv1.NewBaseServiceHandler(headerPeer{headers: headers})
	peer := httptest.NewServer(handler)
	defer peer.Close()
	for own, want := range map[protocol.Commitment]error{{Height: 1}: nil, {Height: 1, Burns: 1}: ErrDiverged} {
		blocks := archive.New(new(disktest.Disk))
		must(0, blocks.Put(&protocol.Block{Header: headers[1]}))(t)
		s := New(Files{Blocks: blocks, local: blocks}, genesis, slog.New(slog.DiscardHandler), nil)
		s.History.Begin(headers[0])
		must(0, s.AddSettled(&own, nil, nil))(t)
		fixed := headers[len(headers)-1]
		must(0, s.History.SkipTo(&headers[1], &fixed))(t)
		s.History.Follow(fixed, fixed, nil)
		l := linker{history: s.History, peers: NewDirectPeers(genesis.Chain, http.DefaultTransport, func() []string { return []string{peer.Listener.Addr().String()} })}
		var err error
		for made := advancing; made == advancing && err == nil; {
			made, err = l.turn(t.Context())
		}
		if !errors.Is(err, want) || s.History.isLinked() != (want == nil) {
			t.Errorf("with the result %+v linking gave %v, and the receipts are served: %v", own, err, s.History.isLinked())
		}
	}
}
