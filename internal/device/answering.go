package device

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
)

// queuedAnswers is how many of a barrier's lines are read ahead.
const queuedAnswers = 64

// Answering is a barrier that says "passed ID" once it has moved for an opening, and "ready" when it has started.
type Answering struct {
	out   io.Writer
	line  func(gate.Verdict) []byte
	noted func(gate.OpeningID) []byte
	log   *slog.Logger

	answers chan string
	failure error // why answers is closed
	wake    chan struct{}
	awaited gate.OpeningID
}

// NewAnswering begins to read answers. It writes to out a line for each verdict, and one for each passage that is on disk.
func NewAnswering(out io.Writer, answers io.Reader, line func(gate.Verdict) []byte, noted func(gate.OpeningID) []byte, log *slog.Logger) *Answering {
	a := &Answering{out: out, line: line, noted: noted, log: log, answers: make(chan string, queuedAnswers), wake: make(chan struct{}, 1)}
	go func() {
		err := gate.ReadScans(answers, func(answer string) {
			a.answers <- answer
			await.Wake(a.wake)
		})
		a.failure = cmp.Or(err, errors.New("they have ended"))
		close(a.answers)
		await.Wake(a.wake)
	}()
	return a
}

func (a *Answering) tell(verdict gate.Verdict) error {
	a.awaited = cmp.Or(verdict.Opening, a.awaited)
	return a.write(a.line(verdict))
}

func (a *Answering) write(line []byte) error {
	if _, err := a.out.Write(line); err != nil {
		return fmt.Errorf("writing to the barrier: %w", err)
	}
	return nil
}

func (a *Answering) look(passed func(gate.OpeningID) error) (backlog, error) {
	for {
		select {
		case answer, isOpen := <-a.answers:
			if !isOpen {
				return a.backlog(), fmt.Errorf("reading the barrier's answers: %w", a.failure)
			}
			if err := a.take(answer, passed); err != nil {
				return anOpening, err
			}
		default:
			return a.backlog(), nil
		}
	}
}

func (a *Answering) take(answer string, passed func(gate.OpeningID) error) error {
	if answer == "ready" { // it has lost whatever it had not answered
		a.awaited = 0
		return nil
	}
	var id gate.OpeningID
	digits, isPassage := strings.CutPrefix(answer, "passed ")
	if !isPassage || id.UnmarshalText([]byte(digits)) != nil {
		a.log.Warn(`the barrier's answer is neither "passed ID" nor "ready", and is passed over`, "bytes", len(answer))
		return nil
	}
	if err := passed(id); err != nil {
		return fmt.Errorf("noting a passage: %w", err)
	}
	if id == a.awaited {
		a.awaited = 0
	}
	return a.write(a.noted(id))
}

func (a *Answering) backlog() backlog {
	if a.awaited != 0 {
		return anOpening
	}
	return nothing
}

func (a *Answering) news() <-chan struct{} { return a.wake }

// withdraw has no need to: if the barrier moves, it says so to the gate's next run.
func (a *Answering) withdraw() gate.OpeningID { return 0 }
