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
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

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
	Agency *Agency // may be set before Serve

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

// Serve answers on a loopback listener, and to phones unless that is nil, until ctx ends.
func (c *Console) Serve(ctx context.Context, listener net.Listener, phones *Phones) error {
	defer c.base.Close()
	settings := webproxy.SettingsOf(c.local.Params(), c.local.File().BaseAPIs(), true)
	settings.Controls = true
	settings.Faucet = true
	if phones != nil {
		settings.Phones = phones.URL
	}
	routes, err := c.routes(settings)
	if err != nil {
		return err
	}
	servers, ctx := errgroup.WithContext(ctx)
	servers.Go(func() error { return serve(ctx, listener, ownPagesOnly(routes, rpc.IsLoopback)) })
	if phones != nil {
		servers.Go(func() error {
			return serve(ctx, phones.listener, ownPagesOnly(c.phoneRoutes(phones, settings, routes), phones.isHost))
		})
	}
	return servers.Wait() // as it is: serve says what failed
}

func serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	// Each phone that does not yet trust the certificate fails a handshake, which is no news.
	server := &http.Server{Handler: handler, ReadHeaderTimeout: headerTimeout, ErrorLog: log.New(io.Discard, "", 0)}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serving the console: %w", err)
	}
	return nil
}

// routes returns all that the console answers.
func (c *Console) routes(settings webproxy.Settings) (http.Handler, error) {
	site, err := pages.Load(web.Pages())
	if err != nil {
		return nil, fmt.Errorf("loading the console's pages: %w", err)
	}
	mux := http.NewServeMux()
	for path, file := range site {
		if path == "/" {
			path = "/{$}" // or the pattern would match every path
		}
		mux.Handle("GET "+path, file)
	}
	if c.Agency != nil {
		c.Agency.Mount(mux)
		mux.Handle(checkoutPath, &provider{console: c})
	}
	mux.Handle(kestrelv1.NewConsoleServiceHandler(c, node.Options(maxRequestSize)))
	mux.Handle("GET "+webproxy.ConfigPath, settings)
	mux.Handle("/", c.proxyTo(deploy.Follower))
	return mux, nil
}

// ownPagesOnly keeps out the other sites that are open in the same browser. One
// may send a request here outright, which the browser marks as coming from
// elsewhere. Or it may point its own name at 127.0.0.1, and pass as the same
// origin; but then that name is in the Host header.
func ownPagesOnly(next http.Handler, isOwnHost func(string) bool) http.Handler {
	sameOrigin := http.NewCrossOriginProtection().Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !isOwnHost(r.Host) {
			http.Error(w, "this address answers only to the name that `kestrel up` printed", http.StatusForbidden)
			return
		}
		sameOrigin.ServeHTTP(w, r)
	})
}

// proxyTo connects to the first node of a role that is listening.
func (c *Console) proxyTo(role string) http.Handler {
	dial := func(ctx context.Context, _ string) (conn net.Conn, err error) {
		err = fmt.Errorf("the cluster has no %s", role)
		for _, address := range c.local.File().APIs(role) {
			if conn, err = rpc.DialTCP(ctx, address); err == nil {
				break
			}
		}
		return conn, err // as it is: the proxy answers every failure alike
	}
	return &httputil.ReverseProxy{
		Rewrite:   func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: "http", Host: role}) },
		Transport: rpc.NewTransport(dial), FlushInterval: -1,
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) {
			http.Error(w, "no "+role+" answers", http.StatusBadGateway)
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
