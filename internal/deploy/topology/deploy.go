package topology

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/kit/settings"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/peak"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	machinesDir   = "machines"
	configHeading = "# Written by `kestrel init`, and again by each --update: make changes in the topology.\n\n"
)

// Deployment says what was written.
type Deployment struct {
	*deploy.File
	Machines []Machine `json:"machines"`
	// Uncertified are the nodes of a real chain that browsers must call, and that have no certificate for them.
	Uncertified []string `json:"uncertified,omitempty"`
}

// Machine is a folder with all that one machine needs, and no other's secrets.
type Machine struct {
	Name  string   `json:"name"`
	Site  string   `json:"site,omitempty"`
	Nodes []string `json:"nodes"`
	// Folder is empty if the machine is the other party's, whose secrets have been handed over.
	Folder string `json:"folder,omitempty"`
}

// Create starts a new chain in dir, with the accounts of genesis.
func (t *Topology) Create(dir string, genesis *protocol.Genesis) (*Deployment, error) {
	if len(t.serving()) != len(t.Nodes) {
		return nil, protocol.Malformed.With("a new chain can have no retired nodes")
	}
	if left, _ := filepath.Glob(filepath.Join(dir, machinesDir, "*")); left != nil {
		return nil, protocol.DirectoryInUse.With("%s already exists, and a chain is never overwritten: --update changes its machines", left[0])
	}
	genesis.Params = t.Params
	deploy.Expect(genesis, t.Expected)
	file, err := deploy.Init(dir, t.layout(), genesis)
	if err != nil {
		return nil, fmt.Errorf("starting the chain: %w", err)
	}
	// The disks that bootstrap the chain are moved and not copied. A spare set would
	// start the chain over, if it were ever put on most of the base nodes.
	for _, n := range t.Nodes {
		if n.Name.Role == deploy.Base {
			if err := file.MoveData(n.Name, filepath.Join(dir, machinesDir, n.Machine)); err != nil {
				return nil, fmt.Errorf("handing the chain to machine %s: %w", n.Machine, err)
			}
		}
	}
	return t.deploy(file)
}

// Update brings the chain in dir up to date with a topology in which nodes have been
// appended or retired, or settings changed. It neither makes nor touches any data.
func (t *Topology) Update(dir string) (*Deployment, error) {
	file, err := deploy.Load(dir)
	if err != nil {
		return nil, err // as it is: it names the cluster file, and the remedy
	}
	has, err := node.LoadParams(file.GenesisPath())
	if err != nil {
		return nil, fmt.Errorf("comparing the chain with the topology: %w", err)
	}
	if want := &t.Params; has.BlockTime != want.BlockTime || has.Deadline != want.Deadline || has.Development != want.Development {
		return nil, protocol.WrongGenesis.With("the chain in %s has block-time %v, deadline %d and development %t for good", dir, has.BlockTime, has.Deadline, has.Development)
	}
	wantFees := t.Params.Fees
	wantFees.Account = cmp.Or(wantFees.Account, has.Fees.Account) // if the topology names none, it was made with the chain
	if has.Fees != wantFees {
		return nil, protocol.WrongGenesis.With("the chain in %s has fee %v, opening-fee %v, gap-bond %v and fee-account %v for good",
			dir, has.Fees.Flat, has.Fees.Opening, has.Fees.GapBond, has.Fees.Account)
	}
	wantSpace := t.Params.Space
	wantSpace.Exits = cmp.Or(wantSpace.Exits, has.Space.Exits)
	wantSpace.Claims = has.Space.Claims
	if has.Space != wantSpace {
		return nil, protocol.WrongGenesis.With("the chain in %s has peak %d, exits-per-block %d, max-waiting %d and max-accounts %d for good",
			dir, peak.Of(&has), has.Space.Exits, has.Space.Backlog, has.Space.Accounts)
	}
	for _, n := range t.Nodes {
		if revoked := slices.Contains(file.Revoked, n.Name.String()); revoked && !n.Retired {
			return nil, Unsafe.With("%v is revoked for good: keep it retired, and list its machine again at the end", n.Name)
		} else if n.Retired && !revoked {
			file.Revoked = append(file.Revoked, n.Name.String())
		}
	}
	if err := file.Extend(t.layout()); err != nil {
		return nil, fmt.Errorf("updating the cluster file: %w", err)
	}
	return t.deploy(file)
}

func (t *Topology) deploy(file *deploy.File) (*Deployment, error) {
	byMachine := map[string][]Node{}
	for _, n := range t.serving() {
		byMachine[n.Machine] = append(byMachine[n.Machine], n)
	}
	deployment := &Deployment{File: file, Uncertified: t.uncertified()}
	for _, name := range slices.Sorted(maps.Keys(byMachine)) {
		nodes := byMachine[name]
		machine := Machine{Name: name, Site: nodes[0].Site}
		for _, n := range nodes {
			machine.Nodes = append(machine.Nodes, n.Name.String())
		}
		if file.CanCertify(nodes[0].Name.Role) {
			machine.Folder = filepath.Join(file.Dir(), machinesDir, name)
			if err := writeFolder(file, machine.Folder, nodes); err != nil {
				return nil, err
			}
		}
		deployment.Machines = append(deployment.Machines, machine)
	}
	return deployment, errors.Join(t.writeTargets(file.Dir(), deploy.Base), t.writeTargets(file.Dir(), deploy.Operator))
}

func (t *Topology) uncertified() (names []string) {
	for _, n := range t.serving() {
		servesPages := n.Name.Role == deploy.Base || n.Name.Role == deploy.Follower
		if servesPages && !t.Params.Development && n.Settings["tls-cert"] == nil {
			names = append(names, n.Name.String())
		}
	}
	return names
}

// writeFolder issues new certificates every time, which is also how they are renewed.
func writeFolder(file *deploy.File, folder string, nodes []Node) error {
	config := settings.Config{}
	for _, n := range nodes {
		if err := file.Certify(n.Name, n.PublicNames...); err != nil {
			return fmt.Errorf("certifying %v: %w", n.Name, err)
		}
		if err := file.Provision(n.Name, folder); err != nil {
			return fmt.Errorf("filling the folder of %v: %w", n.Name, err)
		}
		config[n.Name.Role] = n.listening()
		maps.Copy(config[n.Name.Role], n.Settings)
		config[n.Name.Role]["node"] = n.Name.Number
	}
	encoded, err := toml.Marshal(config)
	if err != nil {
		return fmt.Errorf("encoding the config of %s: %w", folder, err)
	}
	return disk.WriteBytes(filepath.Join(folder, settings.FileName), append([]byte(configHeading), encoded...), 0o644)
}

// writeTargets lists a party's nodes in the form of Prometheus's file-based discovery.
func (t *Topology) writeTargets(dir, party string) error {
	type group struct {
		Targets []string          `json:"targets"`
		Labels  map[string]string `json:"labels"`
	}
	groups := []group{}
	for _, n := range t.serving() {
		if n.party() == party {
			groups = append(groups, group{
				Targets: []string{n.address(n.Port)},
				Labels:  map[string]string{"role": n.Name.Role, "node": n.Name.String(), "site": n.Site},
			})
		}
	}
	encoded, err := json.MarshalIndent(groups, "", "  ")
	if err != nil {
		return fmt.Errorf("encoding the targets of %s: %w", party, err)
	}
	return disk.WriteBytes(filepath.Join(dir, party+"-targets.json"), append(encoded, '\n'), 0o644)
}
