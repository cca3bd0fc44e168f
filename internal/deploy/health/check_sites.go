package health

import (
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
)

// roundTripsPerTimeout is the fewest that should fit in an election timeout. With two, a leader takes itself for cut off.
const roundTripsPerTimeout = 4

// isLost reports whether a site has several nodes and none answers, while a node elsewhere does.
func (r *Report) isLost(site string) bool {
	there := r.at(site)
	return site != "" && len(there) > 1 && len(there.where(Node.answers)) == 0 && len(r.listed().where(Node.answers)) > 0
}

func (r *Report) at(site string) nodes {
	return r.listed().where(func(n Node) bool { return n.Site == site })
}

func (all nodes) sites() (sites []string) {
	for _, node := range all {
		sites = append(sites, node.Site)
	}
	slices.Sort(sites)
	return sites
}

func (r *Report) lostSites() (found []Finding) {
	for _, site := range slices.Compact(r.listed().sites()) {
		if r.isLost(site) {
			found = slices.Concat(found, problem("site %s is lost: none of %v answers", site, r.at(site)).
				so("restore its power or network, and its nodes rejoin by themselves; "+
					"if a member elsewhere restarts meanwhile and waits for it, run `kestrel members excuse %s`", site))
		}
	}
	return found
}

// crowdedSites goes by each leader's members, which need not be all who are listed.
func (r *Report) crowdedSites() (found []Finding) {
	for _, role := range deploy.Roles {
		leader := r.leader(role)
		if leader == nil || len(slices.Compact(r.listed().sites())) == 1 {
			continue
		}
		members := nodes(r.Nodes).where(func(n Node) bool { return slices.Contains(leader.members, n.Name) })
		if site := deploy.MajoritySite(members.sites()); site != "" {
			found = slices.Concat(found, problem("site %s holds a majority of the %s group, which would stop with it", site, role).
				so("replace a member there with one at a third site"))
		}
	}
	return found
}

// farthest returns the member that is farthest from a peer, or nil if none is too far for its election timeout.
func (all nodes) farthest() (farthest *Node) {
	for _, node := range all {
		v := node.vitals
		if roundTripsPerTimeout*v.roundTrip > v.electionTimeout && (farthest == nil || v.roundTrip > farthest.vitals.roundTrip) {
			farthest = &node
		}
	}
	return farthest
}

func (r *Report) tooFarApart() (found []Finding) {
	for _, role := range deploy.Roles {
		if node := r.of(role).farthest(); node != nil {
			roundTrip := node.vitals.roundTrip.Round(time.Millisecond)
			found = slices.Concat(found, problem("%s has a round trip of %v to a peer, which is too long for its election timeout of %v",
				node.Name, roundTrip, node.vitals.electionTimeout.Round(time.Millisecond)).
				so(`set round-trip = "%v" under [network] in the topology, send it out, and restart the group`, roundTrip))
		}
	}
	return found
}
