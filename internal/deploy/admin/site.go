package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/protocol"
)

// SiteExcused is what ExcuseSite has done.
type SiteExcused struct {
	Excused   []string `json:"excused"`   // the members that nobody waits for any more
	Remaining []string `json:"remaining"` // the roles that still wait, and whose administrator's token is not at hand
}

// IsSite reports whether the cluster has a site of this name.
func IsSite(file *deploy.File, name string) bool {
	return slices.Contains(slices.Collect(maps.Values(file.Sites)), name)
}

// ExcuseSite lets restarted members go on without a site that is down. Its members stay members, so that
// each commit still needs every other site, and they rejoin by themselves. Journal entry 571 argues it.
func ExcuseSite(ctx context.Context, file *deploy.File, site string) (*SiteExcused, error) {
	var there, elsewhere []Status
	waiting := map[string]bool{}
	for _, role := range deploy.Roles {
		for number, node := range Describe(ctx, file, role) {
			switch {
			case slices.Contains(file.Revoked, node.Name):
			case file.SiteOf(role, number) == site:
				there = append(there, node)
			case deploy.Replicated(role):
				elsewhere = append(elsewhere, node)
				waiting[role] = waiting[role] || node.polling || node.Up && node.leaderless
			}
		}
	}
	done := &SiteExcused{Excused: []string{}, Remaining: []string{}}
	var roles []string
	for _, role := range deploy.Roles {
		if !waiting[role] {
			continue
		}
		if _, err := file.AdminToken(role); errors.Is(err, fs.ErrNotExist) {
			done.Remaining = append(done.Remaining, role)
		} else {
			roles = append(roles, role)
		}
	}
	if err := checkSiteIsDown(there, elsewhere, roles); err != nil {
		return nil, err // as it is: the refusal is written for the administrator
	}
	for _, node := range there {
		if !slices.Contains(roles, node.role()) {
			continue
		}
		if _, err := Apply(ctx, file, Excuse, node.Name); err != nil {
			return nil, fmt.Errorf("excusing %s: %w", node.Name, err)
		}
		done.Excused = append(done.Excused, node.Name)
	}
	return done, nil
}

// checkSiteIsDown refuses while anything at the site answers, since its members may then be working with somebody.
// It also refuses while a member elsewhere is silent, for that one and the site may hold the only copies of an entry.
func checkSiteIsDown(there, elsewhere []Status, roles []string) error {
	for _, node := range there {
		if node.Up {
			return protocol.Forbidden.With("%s still answers, so its site is not down: bring back the members there, or mend the network", node.Name)
		}
	}
	for _, node := range elsewhere {
		if slices.Contains(roles, node.role()) && (!node.Up || node.stranger) {
			return protocol.Unavailable.With("%s does not answer either, and may hold what the others lack: start it first", node.Name)
		}
	}
	return nil
}
