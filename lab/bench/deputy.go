package bench

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Deputize sends the taps of a share for the referee at an address, and checks
// nothing. It returns their waits, and leaves those of each second in Out.
func Deputize(ctx context.Context, options Options, address string) (Spread, error) {
	r := newRun(options)
	r.Share.Of = max(r.Share.Of, 1)
	r.Share.part = onlyTaps
	defer r.reportProgress()()
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer r.close()
	referee, err := r.enlist(ctx, &background, address)
	if err != nil {
		return Spread{}, err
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
		return Spread{}, err
	}
	if err := r.handIn(referee); err != nil {
		return Spread{}, err
	}
	return result.Report.Wait, referee.Encode(handIn{Usage: &used})
}

// enlist gets ready, says so to the referee, and sets the clock as it is told.
func (r *run) enlist(ctx context.Context, background *sync.WaitGroup, address string) (*peer, error) {
	if err := r.load(); err != nil {
		return nil, err
	}
	if err := r.sign(ctx, background); err != nil {
		return nil, err
	}
	if err := r.connectGates(ctx); err != nil {
		return nil, err
	}
	if err := r.measureFloors(ctx); err != nil {
		return nil, err
	}
	runtime.GC()

	r.enter("waiting for the referee")
	conn, err := r.dialReferee(ctx, address)
	if err != nil {
		return nil, err
	}
	referee := newPeer(ctx, conn)
	if err := referee.Encode(hello{Share: r.Share, Workload: r.identity(), Echo: r.floors.Echo}); err != nil {
		return nil, err
	}
	var wait time.Duration
	if err := referee.Decode(&wait); err != nil {
		return nil, fmt.Errorf("the referee gave no time to start, and its own output says why: %w", err)
	}
	r.Start = time.Now().Add(wait)
	return referee, nil
}

// dialReferee keeps trying, since the referee may be started later.
func (r *run) dialReferee(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil || !await.Sleep(ctx, progressInterval) {
			return conn, err
		}
	}
}

func (r *run) handIn(referee *peer) error {
	var answers []handedAnswer
	for row := range r.workload.Rows {
		if !r.Share.Plays(r.workload, row) {
			continue
		}
		answer := &r.History.Answers[row]
		handed := handedAnswer{Sent: answer.Reply != audit.Unsent, AtUs: answer.AtUs, LateUs: answer.LateUs, Position: answer.Position, Failure: r.History.Code(answer.Reason)}
		if answer.Reply == audit.Unknown {
			handed.Failure = protocol.OutcomeUnknown
		}
		if answers = append(answers, handed); len(answers) == answersPerMessage {
			if err := referee.Encode(handIn{Answers: answers}); err != nil {
				return err
			}
			answers = answers[:0]
		}
	}
	return referee.Encode(handIn{Answers: answers})
}
