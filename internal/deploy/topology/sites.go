package topology

import (
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/protocol"
)

// maxRoundTrip is half of a tap's 500 ms. It may make two round trips: to the leader, and on to a majority.
const maxRoundTrip = 250 * time.Millisecond

// ParseRoundTrip reads the longest round trip between sites, which may be left empty.
func ParseRoundTrip(text string) (milliseconds uint16, err error) {
	if text == "" {
		return 0, nil
	}
	roundTrip, err := time.ParseDuration(text)
	if err != nil || roundTrip < 0 {
		return 0, protocol.Malformed.With(`round-trip must be a time such as "20ms"`)
	}
	if roundTrip > maxRoundTrip {
		return 0, Unsafe.With("round-trip can be %v at most: a tap may make two, and has 500 ms", maxRoundTrip)
	}
	return uint16(roundTrip.Milliseconds()), nil
}

// sitesOf returns the site of each node of a role that is not retired.
func (t *Topology) sitesOf(role string) (sites []string) {
	for _, node := range t.serving() {
		if node.Name.Role == role {
			sites = append(sites, node.Site)
		}
	}
	return sites
}

func distinct(sites []string) []string { return slices.Compact(slices.Sorted(slices.Values(sites))) }

// badlySpread lists the ways in which the loss of one site of several would stop the service.
func (t *Topology) badlySpread() (reasons []string) {
	var sites []string
	for _, role := range deploy.Roles {
		sites = append(sites, t.sitesOf(role)...)
	}
	if len(distinct(sites)) <= 1 {
		return nil
	}
	for _, node := range t.serving() {
		if node.Site == "" {
			reasons = append(reasons, fmt.Sprintf("%v has no site: give one to every node, or to none", node.Name))
		}
	}
	if reasons != nil {
		return reasons
	}
	for _, role := range deploy.Roles {
		held := t.sitesOf(role)
		crowded := deploy.MajoritySite(held)
		switch {
		case t.hasLostASite(role):
		case deploy.Replicated(role) && crowded != "":
			reasons = append(reasons, fmt.Sprintf("site %s holds a majority of the %s group, which would stop with it: spread the group over three sites or more", crowded, role))
		case len(distinct(held)) == 1 && !t.Params.Development:
			reasons = append(reasons, fmt.Sprintf("site %s holds every %s, and %s: add one at another site", held[0], role, leastNodes[role].reason))
		}
	}
	return reasons
}

// hasLostASite reports whether all of a role's nodes at some site are retired. Until there is a new
// site, their replacements have to go where there is room, and `kestrel status` says what that risks.
func (t *Topology) hasLostASite(role string) bool {
	held := t.sitesOf(role)
	return slices.ContainsFunc(t.Nodes, func(node Node) bool {
		return node.Name.Role == role && node.Site != "" && !slices.Contains(held, node.Site)
	})
}
