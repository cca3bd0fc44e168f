package flow

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

const (
	// helloTime bounds a dial. It doubles with each that fails, so that a slow name or link costs only time.
	helloTime = 3 * time.Second
	// A line is hung up once a ping has gone unanswered for deadTime, or twice that if the gate has a standby. It is long,
	// since a gateway that is only slow would not survive a handshake from every gate. Idle redials are spread over as long.
	deadTime = 4 * time.Second
	// searchPause is how long one hasty dial has before the next begins. It doubles with each that is under way.
	searchPause = 200 * time.Millisecond
	// A gate has at most spareLines beyond those that it keeps, and closes one that it has not used for spareTime.
	spareLines = 2
	spareTime  = 30 * time.Second

	maxListed     = 64 // gateways that a gate learns of
	checkInterval = 5 * time.Minute
)

// Gateway is somewhere to send taps. Its site is empty if that is not known.
type Gateway struct{ URL, Site string }

// Secure reports whether a connection proves that it is a gateway. Only then may it name the others.
func (g Gateway) Secure() bool { return strings.HasPrefix(g.URL, "https:") }

// deadAt is when a line is hung up, unless it is heard from first.
func (m *Machine) deadAt(l *Line) Time {
	switch {
	case l.state == dialling:
		return l.quietSince + doubled(helloTime, l.closings, 2*deadTime)
	case l.pinged > 0:
		return l.quietSince + deadTime*Time(min(m.keep, len(m.lines)))
	}
	return Never
}

// tendLines keeps lines to the gate's first gateways, and to one more for each of them that is down. Any others are spares.
func (m *Machine) tendLines(now Time) {
	var stalest *Line
	var kept, opened int
	keptIsWell := false
	for _, l := range m.lines {
		keep := kept < m.keep
		if keep && !l.down {
			kept++
			keptIsWell = keptIsWell || l.well(now)
		}
		needless := l.state == open && !keep && len(l.copies) == 0 && keptIsWell
		if m.due(m.deadAt(l), now) || needless && m.due(l.usedAt+spareTime, now) {
			m.hangUp(l, now)
		}
		if l.state == closed && keep && m.due(l.redialAt, now) {
			m.dial(l, now)
		}
		if l.state == open {
			opened++
			if !keep && (stalest == nil || l.servedAt < stalest.servedAt) {
				stalest = l
			}
		}
	}
	if opened > m.keep+spareLines {
		m.hangUp(stalest, now)
	}
}

// search dials one more gateway, in haste, if somebody waits and no line is any use. One that is slow or busy, with
// no other to compare it to, may be starved. If two are, the trouble is likely to be everywhere, and a dial would add to it.
func (m *Machine) search(now Time) {
	var next *Line
	var opened, dials int
	var at, newest Time
	slowSeen := false
	for _, l := range m.lines {
		if !slowSeen && now < l.lostAt() && (l.roundTrip.slack() > slowBy || now < m.window.busyUntil) {
			slowSeen = true
		} else {
			at = max(at, l.lostAt())
		}
		// Two sites seldom fall silent together. It is more likely that packets are late, and handshakes would add to that.
		elsewhere := func(other *Line) bool {
			return other.silent(now) && other.pinged >= l.pinged && other.Site != "" && other.Site != l.Site
		}
		if l.silent(now) && l.Site != "" && slices.ContainsFunc(m.lines, elsewhere) {
			at = max(at, l.pinged+answerTime)
		}
		switch {
		case l.state == open:
			opened++
		case l.state == dialling:
			dials++
			newest = max(newest, l.quietSince)
		case next == nil || l.retryAt < next.retryAt:
			next = l
		}
	}
	if opened >= m.keep+spareLines { // it will take the place of a spare
		at = max(at, m.opened+2*deadTime)
	}
	if dials > 0 {
		at = max(at, newest+doubled(searchPause, dials-1, deadTime))
	}
	if next != nil && (len(m.timers) > 0 || m.opened == 0 && dials == 0) && m.due(max(at, next.retryAt), now) {
		m.dial(next, now)
	}
}

func (m *Machine) dial(l *Line, now Time) {
	l.state = dialling
	l.quietSince = now
	m.due(now+searchPause, now)
	m.out.Dials = append(m.out.Dials, l)
}

func (m *Machine) hangUp(l *Line, now Time) {
	m.out.HangUps = append(m.out.HangUps, l)
	m.out.Messages = slices.DeleteFunc(m.out.Messages, func(message Message) bool { return message.Line == l })
	m.Closed(l, now)
}

// Opened says that a dial has succeeded, with a guess at the round trip from how long it took.
func (m *Machine) Opened(l *Line, guess time.Duration, now Time) {
	m.opened = now
	l.down = false
	l.connection = connection{state: open, roundTrip: roundTrip{smoothed: guess, least: guess}, usedAt: now}
	if !l.Secure() && guess <= leastSlack { // any other is pinged now: it may have been only the handshake that was slow
		l.checkAt = now + checkInterval
	}
	m.served(l, now)
}

// Closed says that a dial has failed, or a connection has ended. A tap that it leaves with no copy is sent afresh.
func (m *Machine) Closed(l *Line, now Time) {
	for len(l.copies) > 0 {
		t := l.copies[0].tap
		m.dropCopy(t, l)
		t.Err = errNoAnswer
		if len(t.copies) == 0 {
			t.firstTag = 0
		}
		m.overdue(t, now)
	}
	l.down = l.state == dialling
	l.connection = connection{}
	// However many gateways are down, a gate in haste dials about five a second. One that is down
	// alone may be back at once. Several are an outage, in which every gate dials, and which ends for all together.
	others := m.downWith(l)
	l.retryAt = now + m.jitter(doubled(leastSlack, l.closings+2*others, mostSlack*Time(max(len(m.lines), 2))))
	l.redialAt = now + answerTime + time.Duration(m.random()*float64(deadTime*Time(1+min(others, 2))))
	l.closings++
}

// downWith returns how many other lines have ended or failed to open, if l is and none is open.
func (m *Machine) downWith(l *Line) (others int) {
	if !l.down || slices.ContainsFunc(m.lines, (*Line).isOpen) {
		return 0
	}
	for _, other := range m.lines {
		if other.closings > 0 && other != l {
			others++
		}
	}
	return others
}

// Connected reports whether a line is open, and none is being dialled for the first time.
func (m *Machine) Connected() bool {
	return slices.ContainsFunc(m.lines, (*Line).isOpen) && !slices.ContainsFunc(m.lines, (*Line).isUntried)
}

// Starting reports whether no line is open, and one is being dialled for the first time.
func (m *Machine) Starting() bool {
	return !slices.ContainsFunc(m.lines, (*Line).isOpen) && slices.ContainsFunc(m.lines, (*Line).isUntried)
}

func (l *Line) isUntried() bool { return l.state == dialling && l.retryAt == 0 }

// InService reports whether some line is open, and has neither failed a ping nor left one long unanswered.
func (m *Machine) InService(now Time) bool {
	return slices.ContainsFunc(m.lines, func(l *Line) bool {
		return l.state == open && !l.cutOff && (l.pinged == 0 || now < l.quietSince+l.roundTrip.smoothed+mostSlack)
	})
}

// Given adds the gateways that it does not know, after all others. No gateway's list takes them away.
func (m *Machine) Given(urls []string) {
	for _, url := range urls {
		if !slices.ContainsFunc(m.lines, func(l *Line) bool { return l.URL == url }) {
			m.lines = append(m.lines, &Line{Gateway: Gateway{URL: url}, place: 3 + m.random()})
		}
	}
}

// Listed takes in a gateway's list of the gateways. It replaces the last list, but for lines that are in use.
// Sites take turns, so that a gate's standby does not fail together with its first gateway. Within
// a turn the order is the gate's own, or one gateway would inherit all the gates of a lost site.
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
			l.place = float64(min(i, 1)) * (1 + m.random()) // the first stays first
		}
	}
	slices.SortFunc(m.lines, func(a, b *Line) int { return cmp.Compare(a.place, b.place) })
	turns := map[*Line]int{}
	seen := map[string]int{}
	for _, l := range m.lines {
		if l.Site != "" { // one whose site is not known may be anywhere
			turns[l] = seen[l.Site]
			seen[l.Site]++
		}
	}
	slices.SortStableFunc(m.lines, func(a, b *Line) int { return cmp.Compare(turns[a], turns[b]) })
}
