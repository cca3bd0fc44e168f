//go:build linux

package main

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// disk is one node's own file system, in an image. It can lose what was not synced, and fill up.
type disk struct{ image, dir string }

// giveDisk moves a node's directory to a disk of its own, if the run has those.
func (c *cluster) giveDisk(m *machine) {
	if c.fileSystem == "" || m.role == "gateway" {
		return
	}
	dir := filepath.Join(filepath.Dir(c.dir), fmt.Sprintf("disk-%s-%d", m.role, m.number))
	m.disk = &disk{image: dir + ".image", dir: dir}
	must(shell("sh", "-ec", `mkdir "$0"; truncate -s 2G "$1"; "mkfs.$2" -q "$1"`, dir, m.disk.image, c.fileSystem))
	m.disk.mount()
	data := filepath.Join(dir, "data")
	must(shell("sh", "-ec", `[ ! -e "$0" ] || mv "$0" "$1"`, m.data, data))
	m.data = data
	m.disk.sync()
}

func (d *disk) mount() { must(shell("mount", "-o", "loop,discard", d.image, d.dir)) }

// unmount tries for a while, since a program that is being started holds this one's open files for a moment.
func (d *disk) unmount() {
	err := unix.Unmount(d.dir, 0)
	for tries := 0; errors.Is(err, unix.EBUSY) && tries < 200; tries++ {
		time.Sleep(50 * time.Millisecond)
		err = unix.Unmount(d.dir, 0)
	}
	must(err)
}

// discard frees a disk whose node has stopped for good.
func (d *disk) discard() {
	if d != nil {
		d.unmount()
		must(os.Remove(d.image))
	}
}

// sync must follow what the checker itself writes, or a loss of power would undo a part of that.
func (d *disk) sync() {
	if d != nil {
		must(shell("sync", "-f", d.dir))
	}
}

// shutDown makes the file system write nothing more, with or without a last commit of its journal.
func (d *disk) shutDown(commitJournal bool) {
	const (
		request         = 0x8004587d // FS_IOC_SHUTDOWN
		flushJournal    = 1
		flushNothing    = 2
		loopDeviceMajor = 7
	)
	root, err := os.Open(d.dir)
	must(err)
	defer root.Close()
	var own, parent unix.Stat_t
	must(unix.Fstat(int(root.Fd()), &own))
	must(unix.Stat(filepath.Dir(d.dir), &parent))
	if own.Dev == parent.Dev || unix.Major(own.Dev) != loopDeviceMajor {
		must(fmt.Errorf("%s is not a mounted image, and must not be shut down", d.dir))
	}
	how := flushNothing
	if commitJournal {
		how = flushJournal
	}
	must(unix.IoctlSetPointerInt(int(root.Fd()), request, how))
}

// writeSomePages lets a random part of what was not synced reach the disk, which tears files and leaves holes in them.
func (d *disk) writeSomePages(random *rand.Rand) {
	const page = 4096
	_ = filepath.WalkDir(d.dir, func(path string, entry fs.DirEntry, err error) error { // what cannot be read stays unwritten
		if err != nil || !entry.Type().IsRegular() {
			return nil
		}
		file, err := os.Open(path)
		must(err)
		defer file.Close()
		info, err := file.Stat()
		must(err)
		for offset := int64(0); offset < info.Size(); {
			length := page * (1 + random.Int64N(1+info.Size()/page/256))
			if random.IntN(2) == 0 {
				must(unix.SyncFileRange(int(file.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
			}
			offset += length
		}
		return nil
	})
}

// losePower kills a node and, if it has a disk of its own, discards all or a part of what it had not synced.
func (w *world) losePower(random *rand.Rand, m *machine) {
	if m.disk == nil {
		m.stop(syscall.SIGKILL)
		return
	}
	witness := filepath.Join(m.disk.dir, "unsynced")
	torn := random.IntN(2) == 0
	if torn {
		m.stop(syscall.SIGKILL)
		m.disk.writeSomePages(random)
	}
	text := fmt.Sprint(w.now())
	must(os.WriteFile(witness+text, []byte(text), 0o600))
	m.doom(syscall.SIGKILL) // not waited for, so that an fsync under way is cut short
	m.disk.shutDown(torn)
	m.stop(syscall.SIGKILL)
	m.disk.unmount()
	m.disk.mount()
	kept, _ := os.ReadFile(witness + text) // it should be empty or missing
	if string(kept) != text {
		w.note(func(r *Record) { r.PowerLosses = append(r.PowerLosses, w.now()) })
	}
}

// fullDisk leaves a node almost no room. It may stop, but must come back on the same disk once there is room again.
func (in *injection) fullDisk() {
	m := in.victim(in.base, in.sequencers, in.followers)
	if m.disk == nil {
		return
	}
	defer own(m)()
	defer in.begin("%s", m.name)()
	m.mayFail.Store(true)
	path := filepath.Join(m.disk.dir, "filler")
	filler, err := os.Create(path)
	must(err)
	var size int64
	for step := int64(1 << 30); step >= 4096; step /= 4 {
		for unix.Fallocate(int(filler.Fd()), 0, size, step) == nil {
			size += step
		}
	}
	must(filler.Truncate(max(0, size-pick(in.random, []int64{0, 0, 1 << 16, 1 << 20}))))
	must(filler.Close())
	for range 2 { // and once more, as systemd would start it
		select {
		case <-m.process.ended:
			in.say("%s has stopped", m.name)
			in.start(m)
		case <-time.After(in.between(time.Second, 4*time.Second)):
		}
	}
	must(os.Remove(path))
	m.disk.sync()
	time.Sleep(2 * time.Second)
	if m.dead() {
		in.start(m)
	}
	m.mayFail.Store(false)
}
