package keypool

import (
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/kit/warm"
)

// In an index of a gigabyte, most of an insertion is the walk of the page tables. So many keys are first
// sorted by the region that they go to, which is small enough for the processor to remember (journal/decisions/822).
const (
	regionBits = 8
	regions    = 1 << regionBits
	// One job sorts pagesPerJob, in a core's cache. A round's keys take 8 bytes each.
	pagesPerJob  = 16
	jobsPerRound = 256
	// leastSorted pages are worth that.
	leastSorted = 256
)

// insertion is a key on its way into the index.
type insertion struct {
	home uint32 // counting through all the parts
	slot uint32
}

// sortedKeys is those of one job.
type sortedKeys struct {
	all    []insertion
	starts [regions + 1]int
}

// insertSorted is insert for a range of pages.
func (p *Pool) insertSorted(from, to int, run parallel.Runner) {
	s := p.index.shape()
	jobs := make([]sortedKeys, jobsPerRound)
	for first := from; first < to; first += jobsPerRound * pagesPerJob {
		jobs = jobs[:min(jobsPerRound, (to-first+pagesPerJob-1)/pagesPerJob)]
		run(len(jobs), func(n int) {
			page := first + n*pagesPerJob
			p.sort(&jobs[n], s, page, min(page+pagesPerJob, to))
		})
		run(regions, func(region int) {
			for n := range jobs {
				p.index.putAll(jobs[n].all[jobs[n].starts[region]:jobs[n].starts[region+1]])
			}
		})
	}
}

// sort hashes each key twice, which takes less time than to keep the hashes.
func (p *Pool) sort(into *sortedKeys, s shape, from, to int) {
	shift := max(0, s.level()+1-regionBits)
	var next [regions + 1]int
	for id := from; id < to; id++ {
		page := p.Page(PageID(id))
		for i := range page {
			n, _ := s.partOf(hashOf(&page[i]))
			next[n>>shift+1]++
		}
	}
	for region := range regions {
		next[region+1] += next[region]
	}
	into.starts = next
	if into.all == nil {
		into.all = make([]insertion, pagesPerJob*PageSize)
	}
	for id := from; id < to; id++ {
		page := p.Page(PageID(id))
		for i := range page {
			hash := hashOf(&page[i])
			n, level := s.partOf(hash)
			probe := probeIn(nil, level, hash)
			into.all[next[n>>shift]] = insertion{home: uint32(n)*partSize + probe.at, slot: probe.tag | uint32(id*PageSize+i+1)}
			next[n>>shift]++
		}
	}
}

func (x *index) putAll(keys []insertion) {
	s := x.shape()
	for first := 0; first < len(keys); first += AtOnce {
		some := keys[first:min(first+AtOnce, len(keys))]
		for _, key := range some {
			warm.Value(&x.parts.At(int(key.home / partSize))[key.home%partSize])
		}
		for _, key := range some {
			n := int(key.home / partSize)
			_, level := s.partOf(uint64(n))
			probe := probeIn(x.parts.At(n), level, 0)
			probe.at = key.home % partSize
			probe.tag = key.slot &^ probe.mask
			x.put(&probe, key.slot&probe.mask-1)
		}
	}
}
