// Package console is the front of a local cluster: the address that `kestrel up`
// prints. It passes every call to a follower, except those of ConsoleService,
// which it answers by reaching into the cluster from outside, with the
// administrators' tokens and the power to kill. It serves the pages itself, so
// that the one which has killed the followers can start them again.
//
// It runs in the `up` process and in no node, so no flag or setting can make a
// deployed follower offer it.
package console

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/follower/webproxy"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/node/pages"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
	"github.com/kestrel-transit/kestrel/web"
)

const (
	maxRequestSize = 16 << 10
	headerTimeout  = 10 * time.Second
)

// Console serves one local cluster.
type Console struct {
	local  *devnet.Net
	base   *client.Base // with the administrator's token
	faucet *account

	mu    sync.Mutex // held while the switches change
	order *kestrelv1.ConsoleCensorRequest
}

// New returns the console of a development chain.
func New(local *devnet.Net) (*Console, error) {
	if !local.Params().Development {
		return nil, protocol.Forbidden.With("only a development chain has a console")
	}
	token, err := local.File().AdminToken(deploy.Base)
	if err != nil {
		return nil, fmt.Errorf("reading the base administrator's token: %w", err)
	}
	base := client.NewBase(local.File().BaseAPIs(), local.File().Trust(deploy.Base), client.WithToken(token))
	return &Console{local: local, base: base, faucet: newAccount(faucetAccount, local.File().Chain)}, nil
}

// Serve answers on a loopback listener until ctx ends.
func (c *Console) Serve(ctx context.Context, listener net.Listener) error {
	defer c.base.Close()
	settings := webproxy.SettingsOf(c.local.Params(), c.local.File().BaseAPIs(), true)
	settings.Controls = true
	site, err := pages.Load(web.Pages())
	if err != nil {
		return fmt.Errorf("loading the console's pages: %w", err)
	}
	mux := http.NewServeMux()
	for path, file := range site {
		if path == "/" {
			path = "/{$}" // or the pattern would match every path
		}
		mux.Handle("GET "+path, file)
	}
	mux.Handle(kestrelv1.NewConsoleServiceHandler(c, node.Options(maxRequestSize)))
	mux.Handle("GET "+webproxy.ConfigPath, settings)
	mux.Handle("/", c.followerProxy())

	server := &http.Server{Handler: ownPagesOnly(mux), ReadHeaderTimeout: headerTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serving the console: %w", err)
	}
	return nil
}

// ownPagesOnly keeps out the other sites that are open in the same browser. One
// may send a request here outright, which the browser marks as coming from
// elsewhere. Or it may point its own name at 127.0.0.1, and pass as the same
// origin; but then that name is in the Host header.
func ownPagesOnly(next http.Handler) http.Handler {
	sameOrigin := http.NewCrossOriginProtection().Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !rpc.IsLoopback(r.Host) {
			http.Error(w, "this address answers only to 127.0.0.1 and localhost", http.StatusForbidden)
			return
		}
		sameOrigin.ServeHTTP(w, r)
	})
}

// followerProxy connects to the first follower that is listening.
func (c *Console) followerProxy() http.Handler {
	dial := func(ctx context.Context, _ string) (conn net.Conn, err error) {
		err = errors.New("the cluster has no follower")
		for _, address := range c.local.File().Followers {
			if conn, err = rpc.DialTCP(ctx, address); err == nil {
				break
			}
		}
		return conn, err // as it is: the proxy answers every failure alike
	}
	return &httputil.ReverseProxy{
		Rewrite:   func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: "http", Host: deploy.Follower}) },
		Transport: rpc.NewTransport(dial), FlushInterval: -1,
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) {
			http.Error(w, "no follower answers", http.StatusBadGateway)
		},
	}
}

// Listen takes the first free port from port upwards. It is on loopback, where a browser
// counts plain HTTP as secure and so needs no certificate.
func Listen(port int) (net.Listener, error) {
	for ; ; port++ { // it ends with an error for a port that does not exist
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		if errors.Is(err, syscall.EADDRINUSE) {
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("looking for a free port: %w", err)
		}
		return listener, nil
	}
}
