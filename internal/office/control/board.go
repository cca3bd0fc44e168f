package control

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// The day is plotted in so many periods of so long. It is held in memory, and begins again when the office does.
	periods, periodLength = 288, 5 * time.Minute
	// shownRows bounds each list of a [Board].
	shownRows = 100
)

// Period is all gates together, over five minutes.
type Period struct {
	FromMs  int64           `json:"fromMs"`
	Opened  uint64          `json:"opened"`
	Refused uint64          `json:"refused"`
	WaitMs  uint64          `json:"waitMs"` // of all those
	AtRisk  protocol.Amount `json:"atRisk"` // the most at any look
	Silent  int             `json:"silent"` // likewise
}

// period returns the one that is under way. The caller holds the lock.
func (r *Room) period() *Period {
	from := r.config.Now().Truncate(periodLength).UnixMilli()
	if len(r.day) == 0 || r.day[len(r.day)-1].FromMs != from {
		r.day = slices.DeleteFunc(r.day, func(p Period) bool { return p.FromMs >= from || p.FromMs <= from-periods*periodLength.Milliseconds() })
		r.day = append(r.day, Period{FromMs: from})
	}
	return &r.day[len(r.day)-1]
}

// Place sums up the gates that stand together.
type Place struct {
	Name    string          `json:"name"` // empty for the gates that have named none
	Gates   int             `json:"gates"`
	Faulty  int             `json:"faulty"`
	Worst   Kind            `json:"worst,omitempty"`
	Held    int             `json:"held"`
	QuietMs int64           `json:"quietMs"` // the longest
	Opened  uint64          `json:"opened"`
	Refused uint64          `json:"refused"`
	WaitMs  uint64          `json:"waitMs"`
	AtRisk  protocol.Amount `json:"atRisk"`
}

// Board is what the control room's page shows. Each list has the worst first, and is cut short.
type Board struct {
	Agency  string   `json:"agency"`
	TimeMs  int64    `json:"timeMs"`
	Summary *Summary `json:"summary"`
	Day     []Period `json:"day"`

	Places      []Place `json:"places"`
	Gates       []Row   `json:"gates"`
	PlacesFound int     `json:"placesFound"`
	GatesFound  int     `json:"gatesFound"`

	Holds         map[string]Hold `json:"holds"`
	RevokedPhones int             `json:"revokedPhones"`
}

// Board lists the gates at a place, if that is not nil, whose name, place or address has some text in it.
func (r *Room) Board(place *string, text string) *Board {
	text = strings.ToLower(strings.TrimSpace(text))
	key, _ := protocol.ParseKey(text) // it is seldom one
	has := func(name string) bool { return strings.Contains(strings.ToLower(name), text) }
	rows := slices.DeleteFunc(r.Rows(), func(row Row) bool {
		return place != nil && row.Place != *place || !has(row.Name) && !has(row.Place) && row.Address != key
	})
	places := placesOf(rows)
	commanded := r.commanded.Load()
	board := &Board{
		Agency: r.config.Agency().Name, TimeMs: r.config.Now().UnixMilli(), Summary: r.Summary(),
		Places: places[:min(len(places), shownRows)], Gates: rows[:min(len(rows), shownRows)], PlacesFound: len(places), GatesFound: len(rows),
		Holds: maps.Clone(commanded.Holds), RevokedPhones: len(commanded.Phones),
	}
	maps.DeleteFunc(board.Holds, func(_ string, hold Hold) bool { return hold.Mode == gate.Normal || hold.UntilMs <= board.TimeMs })
	r.mu.Lock()
	defer r.mu.Unlock()
	board.Day = slices.Clone(r.day)
	return board
}

// placesOf takes rows that are worst first.
func placesOf(rows []Row) []Place {
	places := []Place{}
	index := map[string]int{}
	for _, row := range rows {
		at, isKnown := index[row.Place]
		if !isKnown {
			at = len(places)
			index[row.Place] = at
			places = append(places, Place{Name: row.Place})
		}
		place := &places[at]
		place.Gates++
		if len(row.Faults) > 0 {
			place.Faulty++
			place.Worst = cmp.Or(place.Worst, row.Faults[0].Kind)
		}
		if row.Held != gate.Normal {
			place.Held++
		}
		place.QuietMs = max(place.QuietMs, row.QuietMs)
		place.Opened += row.Total.Opened
		place.Refused += row.Total.Refusals()
		place.WaitMs += row.WaitMs
		place.AtRisk += row.AtRisk
	}
	return places
}
