package control_test

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/office/control"
	"github.com/kestrel-transit/kestrel/lab/bubble"
	"github.com/kestrel-transit/kestrel/protocol"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func signer(kind byte, number int) protocol.Signer {
	seed := [32]byte{kind}
	binary.BigEndian.PutUint32(seed[1:], uint32(number))
	return protocol.NewSigner(seed)
}

var agencyKey = signer('a', 0)

// world is a real control room and real gates, on a virtual clock. The operator and the rest of the office are stand-ins that accept everything.
type world struct {
	*testing.T
	agency   *gate.Agency
	began    time.Time
	enrolled map[protocol.Key]string // it is complete before the room opens
	keys     map[string]protocol.Signer
	dir      *disktest.Disk
	store    store

	room        atomic.Pointer[control.Room]
	closeRoom   func()
	skipped     atomic.Uint64 // blocks
	unopened    atomic.Bool   // the payee's account is
	officeAhead atomic.Int64
	orders      atomic.Uint32
	charged     atomic.Int64
}

func inWorld(t *testing.T, names []string, test func(*world)) {
	bubble.Test(t, func(t *testing.T) {
		w := &world{T: t, began: time.Now(), enrolled: map[protocol.Key]string{}, keys: map[string]protocol.Signer{}, dir: new(disktest.Disk)}
		w.agency = &gate.Agency{
			Key: agencyKey.Key(), Serial: uint64(time.Now().Unix()), Name: "Metro", Chain: protocol.Hash{1}, BlockTimeMs: 2000, Payee: signer('p', 0).Key(), Fare: 2_75,
			Limits: gate.Limits{Key: 8, KeyAtGate: 3, Gate: 20, SettleRate: 5}, Gateways: []string{"gateway.example:7403"}, Office: "office.example:7410",
		}
		for number, name := range names {
			w.keys[name] = signer('g', number)
			w.enrolled[w.keys[name].Key()] = name
		}
		w.openRoom()
		test(w)
	})
}

// inBackground returns a function that ends some tasks, which the end of the test also does.
func (w *world) inBackground(tasks ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(w.Context())
	var running sync.WaitGroup
	for _, task := range tasks {
		running.Go(func() { task(ctx) })
	}
	stop = func() {
		cancel()
		running.Wait()
	}
	w.Cleanup(stop)
	return stop
}

func (w *world) openRoom() {
	room := must(control.Open(control.Config{
		Dir: w.dir, Store: &w.store, Key: agencyKey, Agency: func() *gate.Agency { return w.agency }, Gates: func() map[protocol.Key]string { return w.enrolled },
		Height: w.height, Now: func() time.Time { return time.Now().Add(time.Duration(w.officeAhead.Load())) },
		Account: func(context.Context, protocol.Key) (protocol.Amount, protocol.Nonce, error) {
			if w.unopened.Load() {
				return 0, 0, protocol.UnknownAccount
			}
			return 0, 0, nil
		},
	}))
	w.room.Store(room)
	w.closeRoom = w.inBackground(room.Run)
}

func (w *world) restartRoom() {
	w.closeRoom()
	w.dir = w.dir.Synced()
	w.openRoom()
}

func (w *world) height() protocol.Height {
	return 100_000 + protocol.Height(w.skipped.Load()) + protocol.Height(time.Since(w.began)/w.agency.BlockTime())
}

// status is what `kestrel status` makes of the gates.
func (w *world) status() *health.Report {
	ask := func(context.Context) (*control.Summary, error) { return w.room.Load().Summary(), nil }
	return health.Check(w.Context(), health.Cluster{Layout: new(deploy.Layout), Gates: ask})
}

func (w *world) code(rider int, fare protocol.Amount) string {
	return w.codeOf(signer('r', rider), rider, fare)
}

func (w *world) codeOf(payer protocol.Signer, rider int, fare protocol.Amount) string {
	chain := w.agency.Chain
	payment := protocol.Request{
		Kind: protocol.KindPay, From: payer.Key(), To: w.agency.Payee, Amount: fare,
		Nonce: protocol.NewOrder(w.height(), w.orders.Add(1)).Try(0), Expiry: w.height() + protocol.RideLifetime,
	}
	payment.Sign(chain, payer)
	pass := gate.NewPass(chain, agencyKey, payer.Key(), protocol.AccountIndex(rider))
	code := gate.NewRideCode(chain, payer, protocol.NewTicket(chain, payer, &payment), time.Now(), pass)
	return code.Text(chain)
}

// post is a real gate, with a link of its own to the operator and the office.
type post struct {
	*gate.Gate
	w     *world
	name  string
	place string
	dir   *disktest.Disk
	kill  func()

	noOperator, noJournal, noStanding, noHeartbeat atomic.Bool
	ahead                                          atomic.Int64 // its clock is
	bitsPerSecond                                  atomic.Int64 // of its heartbeats; 0 for no limit
}

func (w *world) start(name, place string) *post {
	p := &post{w: w, name: name, place: place, dir: new(disktest.Disk)}
	p.boot()
	return p
}

func (p *post) boot() {
	w := p.w
	p.dir = p.dir.Synced()
	now := func() time.Time { return time.Now().Add(time.Duration(p.ahead.Load())) }
	bulletin := must(gate.OpenBulletin(gate.BulletinConfig{Dir: p.dir, File: must(p.File(w.Context())), Office: p, Now: now}))
	g := must(gate.Open(gate.Config{
		Dir: p.dir, Key: w.keys[p.name], Bulletin: bulletin, Place: p.place, Now: now, Connect: func(*gate.Agency) gate.Operator { return operator{p} },
	}))
	p.Gate = g
	p.kill = w.inBackground(bulletin.Run, func(ctx context.Context) { _ = g.Run(ctx) })
}

func (p *post) show(text string) (verdict gate.Verdict) {
	p.Show(text, func(given gate.Verdict) { verdict = given })
	return verdict
}

func (p *post) expect(rider int, want protocol.Code) {
	p.w.Helper()
	if verdict := p.show(p.w.code(rider, p.w.agency.Fare)); verdict.Code != want {
		p.w.Fatalf("%s says %+v, want %q", p.name, verdict, want)
	}
}

func unless(isCut *atomic.Bool) error {
	if isCut.Load() {
		return protocol.Unavailable
	}
	return nil
}

func (p *post) File(context.Context) ([]byte, error) { return p.w.agency.Sign(agencyKey) }

func (p *post) Standing(context.Context, gate.Edition) ([]byte, error) {
	w := p.w
	update := gate.Update{Chain: w.agency.Chain, Time: time.Now(), Height: w.height(), Serial: w.agency.Serial, To: 1, Size: 4, Body: []byte{255, 255, 255, 255}}
	return update.Sign(agencyKey), unless(&p.noStanding)
}

func (p *post) Upload(_ context.Context, signed []byte) ([]byte, error) {
	upload := must(gate.RereadUpload(p.w.agency.Chain, signed))
	return gate.Received{Run: 1, Have: upload.To}.Sign(agencyKey, signed), unless(&p.noJournal)
}

func (p *post) Heartbeat(ctx context.Context, signed []byte) ([]byte, error) {
	if err := unless(&p.noHeartbeat); err != nil {
		return nil, err
	}
	reply, err := p.w.room.Load().Heartbeat(ctx, signed)
	if rate := p.bitsPerSecond.Load(); rate != 0 && !await.Sleep(ctx, time.Duration(8*len(signed)+8*len(reply))*time.Second/time.Duration(rate)) {
		return nil, protocol.Unavailable
	}
	return reply, err
}

type operator struct{ *post }

func (o operator) SendAdmit(_ []byte, _ client.Attempt, _ time.Time, done func(protocol.Position, error)) {
	err := unless(&o.noOperator)
	if err == nil {
		o.w.charged.Add(1)
	}
	done(0, err)
}

func (o operator) Send(_ []byte, deadline time.Time, done func(protocol.Position, error)) {
	o.SendAdmit(nil, 0, deadline, done)
}

func (o operator) Balances(_ context.Context, keys ...protocol.Key) ([]protocol.Amount, error) {
	balances := make([]protocol.Amount, len(keys))
	for i := range balances {
		balances[i] = 100_00
	}
	return balances, unless(&o.noOperator)
}

func (o operator) Terms(context.Context) (protocol.Params, protocol.Height, error) {
	return protocol.Params{}, o.w.height(), unless(&o.noOperator)
}

func (o operator) Account(context.Context, protocol.Key) (protocol.Amount, protocol.Nonce, error) {
	return 0, 0, unless(&o.noOperator)
}

func (o operator) InService() bool { return !o.noOperator.Load() }

func (operator) Close() {}

// store stands for the agency's log.
type store struct {
	mu       sync.Mutex
	commands []byte
	changes  uint64
}

// fullStore has as many phones revoked as leave room for one more.
func fullStore() *store {
	commanded := control.Commanded{Phones: map[protocol.Key]string{}}
	for number := range gate.MaxRevoked - 1 {
		commanded.Phones[signer('t', number).Key()] = "ann"
	}
	return &store{commands: must(json.Marshal(commanded)), changes: 1}
}

func (s *store) Commands(context.Context) ([]byte, uint64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.commands, s.changes, nil
}

func (s *store) ReplaceCommands(_ context.Context, changes uint64, commands []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if changes != s.changes {
		return protocol.Busy
	}
	s.commands = commands
	s.changes++
	return nil
}
