// Package topology turns one file that describes a deployment into a folder for
// each of its machines. deploy/topology.toml is an example of that file.
//
// The file is the one thing that an administrator edits, at first and whenever a
// machine is replaced. The cluster file, the certificates, each machine's config
// and Prometheus's targets all follow from it.
package topology

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/kit/settings"
	"github.com/kestrel-transit/kestrel/internal/kit/textfile"
	"github.com/kestrel-transit/kestrel/internal/peak"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Unsafe is the code of a topology that is well formed, but on which a promise would not hold.
const Unsafe protocol.Code = "unsafe"

// defaultPorts differ, so that one machine can run several roles.
var defaultPorts = map[string]int{deploy.Base: 7400, deploy.Gateway: 7403, deploy.Follower: 7405, deploy.Sequencer: 7407, deploy.Office: 7410}

// Topology is a topology file, with its defaults filled in.
type Topology struct {
	Accounts    string // the path of the genesis's accounts; empty if it names none
	Expected    int    // how many accounts the chain is sized for, unless its genesis has more
	Float       string // as deploy.FundFloat takes it
	Params      protocol.Params
	RoundTripMs uint16 // the longest between two sites; 0 if it states none
	Nodes       []Node
}

// Node is one process.
type Node struct {
	Name        pki.Name       `toml:"-"`
	Host        string         `toml:"host"`
	Site        string         `toml:"site"`    // nodes that can be lost together have the same
	Machine     string         `toml:"machine"` // names its folder
	Port        int            `toml:"port"`
	PeerPort    int            `toml:"peer-port"`
	PublicNames []string       `toml:"public-names"` // for its certificate, besides Host
	Retired     bool           `toml:"retired"`      // it only keeps its number from being used again
	Settings    settings.Table `toml:"settings"`
}

// document is the file as it is written.
type document struct {
	Chain struct {
		Accounts    string          `toml:"accounts"`
		BlockTime   string          `toml:"block-time"`
		Deadline    protocol.Height `toml:"deadline"`
		Development bool            `toml:"development"` // off by default: see --development in cmd/kestrel/init.go
		deploy.FeeSettings
		Float            string    `toml:"float"`
		ExpectedAccounts uint32    `toml:"expected-accounts"`
		ExitsPerBlock    *uint32   `toml:"exits-per-block"`
		MaxWaiting       uint32    `toml:"max-waiting"`
		MaxAccounts      uint32    `toml:"max-accounts"`
		Peak             peak.Rate `toml:"peak"`
	} `toml:"chain"`
	Network struct {
		RoundTrip string `toml:"round-trip"`
	} `toml:"network"`
	Settings  settings.Config `toml:"settings"`
	Base      []Node          `toml:"base"`
	Sequencer []Node          `toml:"sequencer"`
	Gateway   []Node          `toml:"gateway"`
	Follower  []Node          `toml:"follower"`
	Office    []Node          `toml:"office"`
}

// Read reads a topology file, and refuses it if it is malformed or unsafe.
// checkSettings judges a table of settings for a role.
func Read(path string, checkSettings func(role string, table settings.Table) error) (*Topology, error) {
	written, err := decode(path)
	if err != nil {
		return nil, err
	}
	chain := &written.Chain
	t := &Topology{Accounts: chain.Accounts, Float: chain.Float, Params: protocol.Params{Deadline: chain.Deadline, Development: chain.Development}}
	t.Params.BlockTime, err = time.ParseDuration(chain.BlockTime)
	if err != nil || t.Params.BlockTime <= 0 || chain.Deadline == 0 {
		return nil, protocol.Malformed.With(`%s: block-time must be a time such as "2s", and deadline a number of blocks above 0`, path)
	}
	t.Params.Fees, err = chain.FeeSettings.Parse(chain.Development)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if chain.ExitsPerBlock != nil && *chain.ExitsPerBlock == 0 || chain.MaxWaiting == 0 || chain.MaxAccounts == 0 {
		return nil, protocol.Malformed.With("%s: none of exits-per-block, max-waiting and max-accounts can be 0", path)
	}
	t.Expected = int(chain.ExpectedAccounts)
	t.Params.Space = deploy.CompleteSpace(protocol.Space{Backlog: chain.MaxWaiting, Accounts: chain.MaxAccounts})
	t.Params.Space.Exits = *cmp.Or(chain.ExitsPerBlock, new(uint32)) // without it, both follow from the accounts
	t.Params.Space.Claims = 0
	if err := chain.Peak.Size(&t.Params); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	t.RoundTripMs, err = ParseRoundTrip(written.Network.RoundTrip)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if t.Accounts != "" && !filepath.IsAbs(t.Accounts) {
		t.Accounts = filepath.Join(filepath.Dir(path), t.Accounts)
	}
	lists := map[string][]Node{
		deploy.Base: written.Base, deploy.Sequencer: written.Sequencer, deploy.Gateway: written.Gateway, deploy.Follower: written.Follower,
		deploy.Office: written.Office,
	}
	for role := range written.Settings {
		if _, known := lists[role]; !known {
			return nil, protocol.Malformed.With("%s: [settings.%s] names no role", path, role)
		}
	}
	for _, role := range deploy.RolesAndOffice {
		for number, node := range lists[role] {
			node.complete(pki.Name{Role: role, Number: number}, written.Settings[role])
			if err := cmp.Or(node.checkForm(), checkSettings(role, node.Settings)); err != nil {
				return nil, protocol.Malformed.With("%s: %v: %v", path, node.Name, err)
			}
			t.Nodes = append(t.Nodes, node)
		}
	}
	return t, t.checkSafety()
}

func decode(path string) (*document, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("reading the topology: %w", err)
	}
	defer file.Close()
	var written document
	written.Chain.BlockTime = protocol.DefaultBlockTime.String()
	written.Chain.Deadline = protocol.DefaultDeadline
	written.Chain.MaxWaiting = protocol.DefaultSpace.Backlog
	written.Chain.MaxAccounts = protocol.DefaultSpace.Accounts
	err = toml.NewDecoder(textfile.Reader(file)).DisallowUnknownFields().Decode(&written)
	if err != nil {
		return nil, protocol.Malformed.With("%s: %s", path, settings.Explain(err))
	}
	return &written, nil
}

func (n *Node) complete(name pki.Name, shared settings.Table) {
	n.Name = name
	n.Machine = cmp.Or(n.Machine, n.Host)
	n.Port = cmp.Or(n.Port, defaultPorts[name.Role])
	if deploy.Replicated(name.Role) {
		n.PeerPort = cmp.Or(n.PeerPort, n.Port+deploy.PeerPortOffset)
	}
	table := settings.Table{}
	maps.Copy(table, shared)
	maps.Copy(table, n.Settings)
	n.Settings = table
}

// listening returns the settings with which a node that goes by a name listens on all of its machine's addresses.
// There the name may stand for loopback, or for the far side of a NAT.
func (n *Node) listening() settings.Table {
	table := settings.Table{}
	if net.ParseIP(n.Host) != nil || rpc.IsLoopback(n.address(0)) {
		return table
	}
	table["listen"] = fmt.Sprint(":", n.Port)
	if n.PeerPort != 0 {
		table["peer-listen"] = fmt.Sprint(":", n.PeerPort)
	}
	return table
}

func (n *Node) party() string { return deploy.PartyOf(n.Name.Role) }

func (n *Node) address(port int) string { return net.JoinHostPort(n.Host, strconv.Itoa(port)) }

// serving returns the nodes that are not retired.
func (t *Topology) serving() (nodes []Node) {
	for _, node := range t.Nodes {
		if !node.Retired {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (t *Topology) layout() (layout deploy.Layout) {
	layout.RoundTripMs = t.RoundTripMs
	layout.Sites = map[string]string{}
	for _, node := range t.Nodes {
		if node.Site != "" {
			layout.Sites[node.Name.String()] = node.Site
		}
		replica := deploy.Replica{API: node.address(node.Port), Peer: node.address(node.PeerPort)}
		switch node.Name.Role {
		case deploy.Base:
			layout.Base = append(layout.Base, replica)
		case deploy.Sequencer:
			layout.Sequencers = append(layout.Sequencers, replica)
		case deploy.Gateway:
			layout.Gateways = append(layout.Gateways, replica.API)
		case deploy.Follower:
			layout.Followers = append(layout.Followers, replica.API)
		case deploy.Office:
			layout.Offices = append(layout.Offices, replica.API)
			if payee, named := node.Settings["payee"].(string); named && !node.Retired {
				layout.Payee, _ = protocol.ParseKey(strings.TrimSpace(payee)) // Read has checked the settings
			}
		}
	}
	return layout
}
