package main

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/office"
	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	fare         = 2_75
	blockTime    = 2 * time.Second
	firstHeight  = 100*ledger.Turn + 200 // early in a turn of returns
	twoDays      = 85 * ledger.Turn
	linesPerPage = 4_096
)

var (
	params    protocol.Params
	agencyKey = devkeys.Numbered(1 << 50)
	payee     = devkeys.Numbered(1<<50 + 1).Key()
)

// riderKey need not be a real one, since an office checks no rider's signature.
func riderKey(index uint32) protocol.Key {
	key := payee
	digest := sha256.Sum256(binary.BigEndian.AppendUint32(nil, index))
	copy(key[1:], digest[:])
	return key
}

// chain has the payee's statement, and serves it as a follower would.
type chain struct {
	began time.Time

	mu       sync.Mutex
	skipped  protocol.Height
	payments []payment // by height
}

type payment struct {
	id     protocol.Hash
	order  protocol.Order
	height protocol.Height
	rider  uint32
}

func newChain() *chain { return &chain{began: time.Now(), skipped: firstHeight} }

func (c *chain) height() protocol.Height {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tip()
}

func (c *chain) tip() protocol.Height {
	return c.skipped + protocol.Height(time.Since(c.began)/blockTime)
}

// timeAt is the agency's time, given a recent height. Each day's rides begin at about noon, two days after the last.
func timeAt(began time.Time, height protocol.Height) time.Time {
	skipped := time.Duration((height-firstHeight)/twoDays) * 48 * time.Hour
	return began.Truncate(24 * time.Hour).Add(12*time.Hour + skipped + time.Since(began))
}

func (c *chain) now() time.Time { return timeAt(c.began, c.height()) }

func (c *chain) skip(blocks protocol.Height) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.skipped += blocks
}

func (c *chain) run(payments []payment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	tip := c.tip()
	for _, p := range payments {
		p.height = tip + protocol.Height(*finalAfter) - protocol.FinalityDepth
		c.payments = append(c.payments, p)
	}
}

// ServeHTTP answers with the height, with the payers of some blocks, or with a page of the statement.
func (c *chain) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/height" {
		fmt.Fprint(w, uint64(c.height()))
		return
	}
	if r.URL.Path == "/payers" {
		after, _ := strconv.ParseUint(r.FormValue("after"), 10, 64)     // the office's process wrote it
		through, _ := strconv.ParseUint(r.FormValue("through"), 10, 64) // likewise
		all := c.all()
		var payers []byte
		for _, p := range all[firstAt(all, after+1):firstAt(all, through+1)] {
			payers = binary.BigEndian.AppendUint32(payers, p.rider)
		}
		_, _ = w.Write(payers) // the office may have gone
		return
	}
	body, _ := io.ReadAll(r.Body) // a part does not decode
	request := new(kestrelv1.GetStatementRequest)
	if proto.Unmarshal(body, request) == nil {
		body, _ = proto.Marshal(c.statement(request)) // it is well formed
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		_, _ = w.Write(body) // the office may have gone
	}
}

func (c *chain) all() []payment {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.payments
}

func firstAt(payments []payment, height uint64) int {
	at, _ := slices.BinarySearchFunc(payments, height, func(p payment, height uint64) int { return int(p.height) - int(height) })
	return at
}

func (c *chain) statement(request *kestrelv1.GetStatementRequest) *kestrelv1.GetStatementResponse {
	all := c.all()
	page := new(kestrelv1.GetStatementResponse)
	var from, below int
	if _, err := fmt.Sscanf(request.Cursor, "%d-%d", &from, &below); err != nil {
		from = firstAt(all, request.FromHeight)
		below = firstAt(all, request.GetToHeight()+1)
		page.Period = &kestrelv1.StatementPeriod{OpeningHeight: request.FromHeight - 1, ClosingHeight: request.GetToHeight()}
	}
	page.Lines = make([]*kestrelv1.StatementLine, min(linesPerPage, below-from))
	parallel.Workers(4).Chunks(len(page.Lines), 256, func(first, end int) {
		for i := first; i < end; i++ {
			p := &all[from+i]
			page.Lines[i] = &kestrelv1.StatementLine{
				Id: p.id.String(), TimeMs: uint64(c.began.UnixMilli()), Height: uint64(p.height), Position: uint64(from + i), Kind: "payment",
				Counterparty: riderKey(p.rider).String(), Amount: fare, Change: fare, Balance: uint64(from+i) * fare, Order: p.order.String(),
			}
		}
	})
	if next := from + len(page.Lines); next < below {
		page.Cursor = fmt.Sprintf("%d-%d", next, below)
	}
	return page
}

// nodes is the chain as the office's process sees it. The office has no need of the methods that are left out.
type nodes struct {
	office.Base
	office.Follower
	gate.Operator
	url   string
	tip   *atomic.Uint64 // as last heard
	purse *purse
}

func (n nodes) height(ctx context.Context) (protocol.Height, error) {
	body, err := call(ctx, http.DefaultClient, n.url+"/height", nil)
	height, _ := strconv.ParseUint(string(body), 10, 64) // it is 0 after a failure
	for last := n.tip.Load(); last < height && !n.tip.CompareAndSwap(last, height); {
		last = n.tip.Load()
	}
	return protocol.Height(height), err
}

func (n nodes) State(ctx context.Context) (client.ChainState, error) {
	height, err := n.height(ctx)
	return client.ChainState{Params: params, Tip: headerAt(height)}, err
}

func headerAt(height protocol.Height) protocol.Header {
	clock := height.Minus(protocol.FinalityDepth)
	return protocol.Header{Height: height, Inbox: protocol.Inbox{Clock: clock, BatchClock: clock}, Settled: protocol.Commitment{Clock: clock.Minus(protocol.FinalityDepth)}}
}

func (nodes) Header(_ context.Context, height protocol.Height) (protocol.Header, error) {
	return headerAt(height), nil
}

func (nodes) Queue(_ context.Context, _, to protocol.Height, _ int) ([]protocol.Entry, protocol.Height, error) {
	return nil, to, nil
}

func (n nodes) Statement(ctx context.Context, request *kestrelv1.GetStatementRequest) (*kestrelv1.GetStatementResponse, error) {
	if request.Key != payee.String() {
		return n.purse.statement(request), nil
	}
	body, _ := proto.Marshal(request) // it is well formed
	body, err := call(ctx, http.DefaultClient, n.url+"/statement", body)
	page := new(kestrelv1.GetStatementResponse)
	if err == nil {
		err = proto.Unmarshal(body, page)
	}
	return page, err // as it is: the office says which statement
}

func (n nodes) AccountsFrom(ctx context.Context, from uint64, visit func(protocol.Key, protocol.Amount)) (int, protocol.Height, error) {
	height, err := n.height(ctx)
	if err != nil {
		return 0, 0, err
	}
	count := min(1<<16, *riders-int(from))
	for i := range count {
		visit(riderKey(uint32(int(from)+i)), 100_00)
	}
	return count, height - protocol.FinalityDepth, nil
}

// ChangedAccounts gives the payers of the blocks since, with balances at random. One in 200 is too low, so about a hundredth of the taps flip a bit.
func (n nodes) ChangedAccounts(ctx context.Context, from client.ChangeCursor, visit func(protocol.AccountIndex, protocol.Amount)) (client.ChangeCursor, protocol.Height, error) {
	height, err := n.height(ctx)
	if err != nil {
		return from, 0, err
	}
	final := height - protocol.FinalityDepth
	payers, err := call(ctx, http.DefaultClient, fmt.Sprint(n.url, "/payers?after=", uint64(from.After), "&through=", uint64(final)), nil)
	for ; len(payers) >= 4; payers = payers[4:] {
		visit(protocol.AccountIndex(binary.BigEndian.Uint32(payers)), protocol.Amount(rand.IntN(200*fare)))
	}
	return client.ChangeCursor{After: final}, final, err
}

// Look says that every order is paid, as all are that a gate has opened for here.
func (nodes) Look(_ context.Context, questions ...client.OrderQuestion) []client.OrderAnswer {
	return slices.Repeat([]client.OrderAnswer{{State: client.OrderPaid, Paid: &client.Payment{Kind: protocol.KindPay, To: payee, Amount: fare}}}, len(questions))
}

func (nodes) Skip()           {}
func (nodes) InService() bool { return false }
