package disktest

import (
	"maps"
	"math/rand/v2"
	"slices"
)

const (
	sectorBytes = 512
	pageBytes   = 4096
)

// AfterPowerCut returns what a journaling file system might hold after a power cut now: each
// directory as it was last synced or as it is, each file at its synced or its present
// size, and any mix of synced and newer sectors.
func (d *Disk) AfterPowerCut(random *rand.Rand) *Disk {
	survivingNames := func(dir *inode) map[string]*inode {
		if random.IntN(2) == 0 {
			return dir.names
		}
		return dir.syncedNames
	}
	survivingData := func(file *inode) []byte {
		sizes := []int{len(file.syncedData), len(file.data)}
		data := resize(slices.Clone(file.syncedData), sizes[random.IntN(2)])
		for at := 0; at < min(len(data), len(file.data)); at += sectorBytes {
			if random.IntN(2) == 0 {
				copy(data[at:], file.data[at:min(at+sectorBytes, len(file.data))])
			}
		}
		return data
	}
	return d.survivor(survivingNames, survivingData)
}

// AfterUnorderedPowerCut is for a file system that keeps no order even within a directory.
// All that was synced survives, and so does each newer name and each newer page of a
// file, on its own, with the given chance. If that is 0, random may be nil.
func (d *Disk) AfterUnorderedPowerCut(percent int, random *rand.Rand) *Disk {
	survives := func() bool { return percent > 0 && random.IntN(100) < percent }
	survivingNames := func(dir *inode) map[string]*inode {
		names := map[string]*inode{}
		maps.Copy(names, dir.syncedNames)
		for _, name := range slices.Sorted(maps.Keys(dir.names)) {
			if survives() {
				names[name] = dir.names[name]
			}
		}
		return names
	}
	survivingData := func(file *inode) []byte {
		data := slices.Clone(file.syncedData)
		for at := 0; at < len(file.data); at += pageBytes {
			if survives() {
				end := min(at+pageBytes, len(file.data))
				data = resize(data, max(len(data), end))
				copy(data[at:], file.data[at:end])
			}
		}
		return data
	}
	return d.survivor(survivingNames, survivingData)
}

// Synced returns what is left if a power cut takes all that it may.
func (d *Disk) Synced() *Disk { return d.AfterUnorderedPowerCut(0, nil) }

// survivor builds a new disk, all of it synced, visiting the names in order.
func (d *Disk) survivor(names func(dir *inode) map[string]*inode, data func(file *inode) []byte) *Disk {
	var copyDir func(from, to *inode)
	copyDir = func(from, to *inode) {
		children := names(from)
		for _, name := range slices.Sorted(maps.Keys(children)) {
			child := &inode{isDir: children[name].isDir}
			if child.isDir {
				copyDir(children[name], child)
			} else {
				child.data = data(children[name])
				child.syncedData = slices.Clone(child.data)
			}
			to.link(name, child)
		}
		to.syncedNames = maps.Clone(to.names)
	}
	d.mu.RLock()
	defer d.mu.RUnlock()
	after := &Disk{}
	copyDir(&d.root, &after.root)
	return after
}
