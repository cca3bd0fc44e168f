package offline

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
)

const (
	sampleInterval   = time.Second / 2
	progressInterval = 10 * time.Second
)

// sample takes in the districts' news.
func (c *city) sample() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.news.Backlog = 0
	for _, news := range askAll[News](c, "News", struct{}{}) {
		c.news.add(&news)
	}
	c.news.second(int(time.Since(c.began).Seconds())).Backlog = c.news.Backlog
}

// backlog returns how many fares the gates had yet to settle, at the last sample.
func (c *city) backlog() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.news.Backlog
}

// waitsSince describes those of the riders who came in the second of a time, or later.
func (c *city) waitsSince(from time.Duration) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	var all, live Waits
	for at, second := range c.news.Seconds {
		if at >= int(from.Seconds()) {
			all.Add(&second.All)
			live.Add(&second.Live)
		}
	}
	if all.Over(-1) == 0 {
		return "no riders"
	}
	text := fmt.Sprintf("p50 %.0f ms, p99 %.0f, worst %.0f, %d over 500", all.Quantile(0.5), all.Quantile(0.99), all.Quantile(1), all.Over(500))
	if live != all && live.Over(-1) > 0 {
		text += fmt.Sprintf(", p99 of live taps %.0f", live.Quantile(0.99))
	}
	return text
}

// narrate says now and then how things stand, so that a run which is cut short still tells.
func (c *city) narrate(ctx context.Context) {
	before := c.usage()
	for last := time.Duration(0); await.Sleep(ctx, progressInterval); {
		books := c.books(ctx)
		now := time.Since(c.began)
		usage := c.usage()
		var cores []string
		var memory uint64
		for _, role := range slices.Sorted(maps.Keys(usage)) {
			cores = append(cores, fmt.Sprintf("%s %.1f", role, float64(usage[role].CPU-before[role].CPU)/float64(now-last)))
			memory += usage[role].RSS
		}
		c.mu.Lock()
		honest := c.news.Honest
		c.mu.Unlock()
		c.Progress(fmt.Sprintf("%d rides, %d at risk, %d to settle, %d in the books, %d paid; %s; cores: %s; memory %.1f GB, disk %s",
			honest.Rides, honest.AtRisk, c.backlog(), books.Taps, books.Paid.Count, c.waitsSince(last),
			strings.Join(cores, ", "), float64(memory)/1e9, c.disk()))
		before = usage
		last = now
	}
}

// usage returns what each role has consumed, with the gates and the office.
func (c *city) usage() map[string]devnet.Usage {
	usage := c.net.Usage()
	for role, pids := range c.children {
		var total devnet.Usage
		for _, pid := range pids {
			used := devnet.UsageOf(pid)
			total.CPU += used.CPU
			total.RSS += used.RSS
		}
		usage[role] = total
	}
	return usage
}

// disk describes the gigabytes of all, and of the roles that keep data.
func (c *city) disk() string {
	var shares []string
	for _, role := range []string{deploy.Base, deploy.Follower, deploy.Office, deploy.Sequencer} {
		var bytes int64
		dirs, _ := filepath.Glob(filepath.Join(c.Local.Dir, "data", role+"-*")) // the pattern is well formed
		for _, dir := range dirs {
			bytes += sizeOf(dir)
		}
		shares = append(shares, fmt.Sprintf("%s %.1f", role, float64(bytes)/1e9))
	}
	return fmt.Sprintf("%.1f (%s)", float64(sizeOf(c.Local.Dir))/1e9, strings.Join(shares, ", "))
}

func sizeOf(dir string) (bytes int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error { // files come and go meanwhile
		if err == nil {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}
