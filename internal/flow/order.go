package flow

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

const (
	maxListed = 64 // gateways that a gate learns of
	// placeWorth is the distance that one place in a gate's own order outweighs. So sites that are about as near share its kind evenly.
	placeWorth = 2 * time.Millisecond
)

// Gateway is somewhere to send taps. Its site is empty if that is not known.
type Gateway struct{ URL, Site string }

// Secure reports whether a connection proves that it is a gateway. Only then may it name the others.
func (g Gateway) Secure() bool { return strings.HasPrefix(g.URL, "https:") }

func (l *Line) sharesSite(other *Line) bool { return l.Site != "" && l.Site == other.Site }

// Given adds the gateways that it does not know, after all others. No gateway's list takes them away.
func (m *Machine) Given(urls []string) {
	for _, url := range urls {
		if !slices.ContainsFunc(m.lines, func(l *Line) bool { return l.URL == url }) {
			m.lines = append(m.lines, &Line{Gateway: Gateway{URL: url}, place: 3 + m.random()})
		}
	}
}

// Listed takes in a gateway's list of the gateways. It replaces the last list, but for lines that are in use.
// Where sites are named the order is the gate's own, or one gateway would inherit all the gates of a lost site.
func (m *Machine) Listed(listed []Gateway) {
	listed = listed[:min(len(listed), maxListed)]
	m.lines = slices.DeleteFunc(m.lines, func(l *Line) bool {
		return l.learned && l.state == closed && !slices.ContainsFunc(listed, func(g Gateway) bool { return g.URL == l.URL })
	})
	for _, gateway := range listed {
		i := slices.IndexFunc(m.lines, func(l *Line) bool { return l.URL == gateway.URL })
		if i < 0 {
			m.lines = append(m.lines, &Line{Gateway: gateway, learned: true, place: 2 + m.random()})
		} else if l := m.lines[i]; l.Site != gateway.Site {
			l.Site = gateway.Site
			if l.place > 0 { // the first stays first
				l.place = 1 + m.random()
			}
		}
	}
	m.sort()
}

// sort orders the lines. For a gate with a standby the nearest site comes first. One that it has never
// reached counts as near, and so is dialled once, and measured. After the first site's first two, the sites take turns.
func (m *Machine) sort() {
	distances := map[string]time.Duration{}
	for _, l := range m.lines {
		if l.Site != "" && l.distance > 0 && m.keep > 1 {
			distances[l.Site] = min(cmp.Or(distances[l.Site], Never), l.distance)
		}
	}
	for _, l := range m.lines {
		l.toSite = distances[l.Site]
	}
	rank := func(l *Line) time.Duration { return l.toSite + time.Duration(l.place*float64(placeWorth)) }
	slices.SortFunc(m.lines, func(a, b *Line) int { return cmp.Compare(rank(a), rank(b)) })
	turns := map[*Line]int{}
	seen := map[string]int{m.lines[0].Site: -1}
	for _, l := range m.lines {
		if l.Site != "" { // one whose site is not known may be anywhere
			turns[l] = max(seen[l.Site], 0)
			seen[l.Site]++
		}
	}
	slices.SortStableFunc(m.lines, func(a, b *Line) int { return cmp.Compare(turns[a], turns[b]) })
	m.findLive()
}

func (m *Machine) findLive() {
	m.live = m.live[:0]
	for _, l := range m.lines {
		if l.state != closed {
			m.live = append(m.live, l)
		}
	}
}
