package offline

import (
	"math"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Waits counts waits by their milliseconds, rounded up. The last has all that are longer.
type Waits [2001]int32

// Add takes in more.
func (w *Waits) Add(more *Waits) {
	for ms, count := range more {
		w[ms] += count
	}
}

// Over returns how many took longer than so many milliseconds.
func (w *Waits) Over(ms int) (taps int) {
	for _, count := range w[ms+1:] {
		taps += int(count)
	}
	return taps
}

// Quantile returns milliseconds, or NaN if there were no waits.
func (w *Waits) Quantile(q float64) float64 {
	left := q * float64(w.Over(-1))
	for ms, count := range w {
		left -= float64(count)
		if left <= 0 && count > 0 {
			return float64(ms)
		}
	}
	return math.NaN()
}

// Second has the waits of the honest riders who came in one second, but for those whose gate lost power.
type Second struct {
	All     Waits
	Live    Waits // of those for whom the gate waited on the operator
	Backlog int   // 0 if it was not sampled
}

// Honest is what became of the honest riders' taps.
type Honest struct {
	Rides, AtRisk int
	Interrupted   int // by a power cut
	Refused       map[protocol.Code]int
}

// News is what has happened in some time, in a district or in the whole city.
type News struct {
	Seconds   map[int]*Second
	Honest    Honest
	PowerCuts int
	Backlog   int // at its end
}

func (n *News) second(at int) *Second {
	if n.Seconds == nil {
		n.Seconds = map[int]*Second{}
	}
	if n.Seconds[at] == nil {
		n.Seconds[at] = new(Second)
	}
	return n.Seconds[at]
}

func (n *News) add(more *News) {
	for at, second := range more.Seconds {
		n.second(at).All.Add(&second.All)
		n.second(at).Live.Add(&second.Live)
	}
	n.Honest.Rides += more.Honest.Rides
	n.Honest.AtRisk += more.Honest.AtRisk
	n.Honest.Interrupted += more.Honest.Interrupted
	for code, riders := range more.Honest.Refused {
		n.Honest.refuse(code, riders)
	}
	n.PowerCuts += more.PowerCuts
	n.Backlog += more.Backlog
}

func (h *Honest) refuse(code protocol.Code, riders int) {
	if h.Refused == nil {
		h.Refused = map[protocol.Code]int{}
	}
	h.Refused[code] += riders
}

// tally is a district's news, until the city takes it.
type tally struct {
	mu   sync.Mutex
	news News
}

func (t *tally) take() News {
	t.mu.Lock()
	defer t.mu.Unlock()
	news := t.news
	t.news = News{}
	return news
}

func (t *tally) addPowerCut() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.news.PowerCuts++
}

func (t *tally) add(at, wait time.Duration, verdict gate.Verdict, interrupted bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	honest := &t.news.Honest
	if verdict.Open {
		honest.Rides++
	} else {
		honest.refuse(verdict.Code, 1)
	}
	if verdict.AtRisk {
		honest.AtRisk++
	}
	if interrupted {
		honest.Interrupted++
		return
	}
	second := t.news.second(int(at.Seconds()))
	ms := min(int(wait.Milliseconds())+1, len(Waits{})-1)
	second.All[ms]++
	if !verdict.AtRisk || wait >= gate.DefaultPatience {
		second.Live[ms]++
	}
}
