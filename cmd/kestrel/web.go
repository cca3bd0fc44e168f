package main

import (
	"context"
	"crypto/x509"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/devnet/console"
	"github.com/kestrel-transit/kestrel/internal/follower/webproxy"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	"github.com/kestrel-transit/kestrel/web"
)

// webProxyFlags says where a follower's pages send payments.
type webProxyFlags struct {
	gateways   []string
	authority  string
	publicBase []string
}

func (p *webProxyFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringSliceVar(&p.gateways, "gateway", nil, "the `addresses` of gateways, for the wallet page to pay through (default: as in the cluster file)")
	flags.StringSliceVar(&p.publicBase, "public-base", nil, "the `addresses` at which browsers reach base nodes, for the wallet page to call (default: those that this follower uses)")
	flags.StringVar(&p.authority, "operator-ca", "", "a `file` with their authority (default: the cluster file's, or the system's)")
}

// open returns what the follower serves to browsers.
func (p *webProxyFlags) open(n *nodeSetup, baseRoots *x509.CertPool) (_ http.Handler, err error) {
	base := webproxy.Nodes{
		Addresses:  n.base,
		Roots:      baseRoots,
		Dial:       n.env.Dial,
		AddedNodes: func() []string { return n.env.AddedNodes(deploy.Base) },
	}
	gateways := webproxy.Nodes{
		Addresses:  p.gateways,
		Dial:       n.env.Dial,
		AddedNodes: func() []string { return n.env.AddedNodes(deploy.Gateway) },
	}
	offices := webproxy.Nodes{Dial: n.env.Dial}
	if n.file != nil {
		listed := n.file.Following(deploy.Office)
		offices.Serving = func() []string { return n.file.Tunnelled(listed()) }
		offices.Roots = n.file.Authority(deploy.Office)
		if p.gateways == nil {
			gateways.Addresses = n.file.ServingAPIs(deploy.Gateway)
			serving := n.file.Following(deploy.Gateway)
			gateways.Serving = func() []string { return n.file.Tunnelled(serving()) }
		}
		gateways.Addresses = n.file.Tunnelled(gateways.Addresses)
		gateways.Roots = n.file.Roots(deploy.Gateway)
	}
	if p.authority != "" {
		gateways.Roots, err = pki.ReadRoots(p.authority)
		if err != nil {
			return nil, fmt.Errorf("loading --operator-ca: %w", err)
		}
	}
	publicBase := func() []string { return orElse(p.publicBase, n.untunnelledBase) }
	if p.publicBase == nil && n.baseIsListed {
		publicBase = n.file.Following(deploy.Base)
	}
	return webproxy.New(webproxy.Config{
		Params:     n.params,
		Pages:      web.Pages(),
		Base:       base,
		Gateways:   gateways,
		Offices:    offices,
		PublicBase: publicBase,
	})
}

// openConsole serves the pages and the buttons of a local cluster until ctx
// ends, and returns their URL. A chain that is not for development has no
// buttons, so its pages come straight from a follower.
func (a *app) openConsole(ctx context.Context, local *devnet.Net, u *upFlags) (url string, err error) {
	if followers := local.File().Followers; !local.Params().Development && !u.demo && u.feed == nil && u.phones == nil && len(followers) > 0 {
		return "http://" + followers[0], nil
	}
	front, err := console.New(local)
	if err != nil {
		return "", fmt.Errorf("opening the console: %w", err)
	}
	u.agency, err = console.StartAgency(ctx, local, firstFare, u.feed)
	if err != nil {
		return "", fmt.Errorf("starting the agency: %w", err)
	}
	front.Agency = u.agency
	if u.demo {
		go front.RunDemoTraffic(ctx)
	}
	listener, err := console.Listen(u.webPort)
	if err != nil {
		return "", fmt.Errorf("opening the console: %w", err)
	}
	go func() {
		if err := front.Serve(ctx, listener, u.phones); err != nil {
			a.Note("The pages are no longer served: %v", err)
		}
	}()
	return "http://" + listener.Addr().String(), nil
}
