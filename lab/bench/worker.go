package bench

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/protocol"
)

// RunWorker sends the taps of a share for the coordinator at an address, and checks
// nothing. It returns their waits, and leaves those of each second in Out.
func RunWorker(ctx context.Context, options Options, address string) (Percentiles, error) {
	r := newRun(options)
	r.Share.Of = max(r.Share.Of, 1)
	r.Share.part = onlyTaps
	defer r.reportProgress()()
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer r.close()
	coordinator, err := r.register(ctx, &background, address)
	if err != nil {
		return Percentiles{}, err
	}

	r.enter("playing")
	before := ownUsage()
	r.dispatch(ctx)
	for r.tapping.Load() > 0 && await.Sleep(ctx, pollInterval) {
	}
	r.closeGates()
	used := ownUsage()
	used.CPU -= before.CPU

	var result Result
	result.Seconds = r.measureWaits(&result.Report)
	if err := writeCSV(r.Out, secondsFile, secondsHeader, result.writeSeconds); err != nil {
		return Percentiles{}, err
	}
	if err := r.uploadAnswers(coordinator); err != nil {
		return Percentiles{}, err
	}
	return result.Report.Wait, coordinator.Encode(upload{Usage: &used})
}

// register gets ready, says so to the coordinator, and sets the clock as it is told.
func (r *run) register(ctx context.Context, background *sync.WaitGroup, address string) (*peer, error) {
	if err := r.load(); err != nil {
		return nil, err
	}
	if err := r.findChain(ctx); err != nil {
		return nil, err
	}
	if err := r.sign(ctx, background); err != nil {
		return nil, err
	}
	if err := r.connectGates(ctx); err != nil {
		return nil, err
	}
	if err := r.measureBaselines(ctx); err != nil {
		return nil, err
	}
	r.boundGarbage()

	r.enter("waiting for the coordinator")
	conn, err := r.dialCoordinator(ctx, address)
	if err != nil {
		return nil, err
	}
	coordinator := newPeer(ctx, conn)
	if err := coordinator.Encode(hello{Share: r.Share, Workload: r.identity(), Echo: r.baselines.Echo, Standby: r.standby}); err != nil {
		return nil, fmt.Errorf("registering with the coordinator: %w", err)
	}
	var wait time.Duration
	if err := coordinator.Decode(&wait); err != nil {
		return nil, fmt.Errorf("the coordinator gave no time to start, and its own output says why: %w", err)
	}
	r.Start = time.Now().Add(wait)
	return coordinator, nil
}

// dialCoordinator keeps trying, since the coordinator may be started later.
func (r *run) dialCoordinator(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			return conn, nil
		}
		if !await.Sleep(ctx, progressInterval) {
			return nil, fmt.Errorf("connecting to the coordinator: %w", err)
		}
	}
}

func (r *run) uploadAnswers(coordinator *peer) error {
	var answers []uploadedAnswer
	for row := range r.workload.Rows {
		if !r.Share.Plays(r.workload, row) {
			continue
		}
		answer := &r.History.Answers[row]
		handed := uploadedAnswer{
			Sent:       answer.Reply != audit.Unsent,
			AtUs:       answer.AtUs,
			LateUs:     answer.LateUs,
			BusyUs:     answer.BusyUs,
			Position:   answer.Position,
			Guaranteed: answer.Guaranteed,
			Failure:    r.History.Code(answer.Reason),
		}
		if answer.Reply == audit.Unknown {
			handed.Failure = protocol.OutcomeUnknown
		}
		if answers = append(answers, handed); len(answers) == answersPerMessage {
			if err := coordinator.Encode(upload{Answers: answers}); err != nil {
				return fmt.Errorf("uploading answers: %w", err)
			}
			answers = answers[:0]
		}
	}
	return coordinator.Encode(upload{Answers: answers})
}
