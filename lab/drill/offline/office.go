package offline

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/office"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	"github.com/kestrel-transit/kestrel/protocol"
)

var (
	agencySeed = protocol.Hash(seedOf(1 << 42))
	agencyKey  = protocol.NewSigner(agencySeed) // it is the payee too
)

func (c *city) startOffice(ctx context.Context) error {
	addresses, err := c.net.SpareAddresses(1)
	if err != nil {
		return fmt.Errorf("finding a port: %w", err)
	}
	file := *c.net.File()
	file.Offices = addresses
	path, err := c.writeOfficeFiles(&file)
	if err != nil {
		return fmt.Errorf("writing its files: %w", err)
	}
	token, err := file.AdminToken(deploy.Office)
	if err != nil {
		return fmt.Errorf("reading its token: %w", err)
	}
	c.office = office.Client{Agency: &gate.Agency{Office: addresses[0]}, Token: token}
	if err := c.runOffice(ctx, path); err != nil {
		return err
	}

	asker := gate.NewOfficeClient(func() *gate.Agency { return c.office.Agency })
	return c.until(ctx, "it has signed its file", patience, func() bool {
		c.agencyFile, _ = asker.File(ctx) // it may not be listening yet
		return c.agencyFile != nil
	})
}

// writeOfficeFiles does what `kestrel init` and an administrator would, and returns the path of a cluster file that has the office.
func (c *city) writeOfficeFiles(file *deploy.File) (string, error) {
	var enrolled []byte
	for number := range c.Gates {
		enrolled = fmt.Appendf(enrolled, "gate %d,%v\n", number, gateKey(number).Key())
	}
	path := filepath.Join(file.Dir(), "office-cluster.json")
	encoded, err := json.Marshal(file)
	return path, errors.Join(
		err,
		os.WriteFile(path, encoded, 0o644),
		os.WriteFile(filepath.Join(file.Dir(), office.GatesFileName), enrolled, 0o644),
		os.WriteFile(file.AgencyKeyPath(), fmt.Appendln(nil, agencySeed), 0o600),
		file.Certify(pki.Name{Role: deploy.Office}),
	)
}

func (c *city) runOffice(ctx context.Context, clusterPath string) error {
	log, err := os.Create(filepath.Join(c.net.LogDir(), "office.log"))
	if err != nil {
		return fmt.Errorf("making its log: %w", err)
	}
	defer log.Close()
	command := exec.CommandContext(ctx, c.Local.Binary, deploy.Office, "0", "--cluster", clusterPath, "--supervised", "--name=Metro", "--fare", Fare.String())
	command.Stderr = log
	_, err = command.StdinPipe() // it ends when this closes
	if err := errors.Join(err, command.Start()); err != nil {
		return fmt.Errorf("running it: %w", err)
	}
	c.children[deploy.Office] = []int{command.Process.Pid}
	c.tasks.Go(func() { c.fail(errors.Join(errors.New("the office has ended"), command.Wait())) })
	return nil
}

// books returns the office's report, which is empty if it does not answer.
func (c *city) books(ctx context.Context) (report office.Report) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if c.office.GetJSON(ctx, office.ReportPath, &report) != nil {
		return office.Report{}
	}
	return report
}
