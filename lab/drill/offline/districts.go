package offline

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"sync"

	"github.com/kestrel-transit/kestrel/gate"
)

// This file is the city's side of its districts.

// gatesPerDistrict keep about half a core busy, and open some 2,000 files.
const gatesPerDistrict = 500

// One thread would be cheaper, but all of a district's riders would wait whenever it did (journal/decisions/305).
var districtEnvironment = []string{districtVariable + "=1", "GOMAXPROCS=4", "GORACE=halt_on_error=1"}

type pipes struct {
	io.Reader
	io.WriteCloser
}

// startDistricts makes two even of a small city, if each then has gates enough for a rider's limit.
func (c *city) startDistricts(ctx context.Context) error {
	if os.Getenv(districtVariable) != "" {
		return errors.New("this program does not begin with ServeIfDistrict")
	}
	self, err := os.Executable()
	if err != nil {
		return fmt.Errorf("finding this program: %w", err)
	}
	for number := range max((c.Gates+gatesPerDistrict-1)/gatesPerDistrict, min(2, c.Gates/gate.DefaultLimits.Key)) {
		command := exec.CommandContext(ctx, self)
		command.Env = append(os.Environ(), districtEnvironment...)
		var lastWords bytes.Buffer
		command.Stderr = &lastWords
		in, inErr := command.StdinPipe() // it ends when this closes
		out, outErr := command.StdoutPipe()
		if err := errors.Join(inErr, outErr, command.Start()); err != nil {
			return fmt.Errorf("running district %d: %w", number, err)
		}
		c.districts = append(c.districts, rpc.NewClient(pipes{out, in}))
		c.children["gates"] = append(c.children["gates"], command.Process.Pid)
		c.tasks.Go(func() {
			err := command.Wait()
			c.fail(fmt.Errorf("district %d has ended (%v): %s", number, err, &lastWords))
		})
	}
	return nil
}

// ask calls a method of a [District]. If that fails so does the run, and the answer is zero.
func ask[Answer any](c *city, district int, method string, argument any) (answer Answer) {
	err := c.districts[district].Call("District."+method, argument, &answer)
	if _, refused := errors.AsType[rpc.ServerError](err); refused {
		c.fail(fmt.Errorf("district %d: %w", district, err))
	} else if err != nil {
		_ = c.districts[district].Close() // so it ends, if it has not, and its last words say more than err
		<-c.over
	}
	return answer
}

// askAll asks every district at once.
func askAll[Answer any](c *city, method string, argument any) []Answer {
	answers := make([]Answer, len(c.districts))
	c.eachDistrict(func(district int) { answers[district] = ask[Answer](c, district, method, argument) })
	return answers
}

func (c *city) eachDistrict(visit func(district int)) {
	var visits sync.WaitGroup
	for district := range c.districts {
		visits.Go(func() { visit(district) })
	}
	visits.Wait()
}
