package control

import (
	"encoding/json"
	"errors"
	"io/fs"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

// stoppedFileName lists the gates that were switched off, which alone will not say again how they stand.
// If it is lost they count as silent until they are next on.
const stoppedFileName = "gates-off.json"

type stoppedGate struct {
	Gate protocol.Key   `json:"gate"`
	At   time.Time      `json:"at"`
	Last gate.Heartbeat `json:"last"`
}

func (r *Room) loadStopped() {
	var stopped []stoppedGate
	content, err := disk.ReadFile(r.config.Dir, stoppedFileName)
	if err == nil {
		err = json.Unmarshal(content, &stopped)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.config.Log.Warn("the gates that were switched off will count as silent", "error", err)
		return
	}
	for _, s := range stopped {
		r.posts[s.Gate] = &post{last: s.Last, heardAt: s.At}
	}
}

func (r *Room) storeStopped() {
	r.mu.Lock()
	if !r.stoppedIsNews {
		r.mu.Unlock()
		return
	}
	r.stoppedIsNews = false
	var stopped []stoppedGate
	for key, p := range r.posts {
		if p.last.Stopping {
			stopped = append(stopped, stoppedGate{Gate: key, At: p.heardAt, Last: p.last})
		}
	}
	r.mu.Unlock()
	content, err := json.Marshal(stopped)
	if err == nil {
		err = disk.Replace(r.config.Dir, stoppedFileName, disk.Throttle{}, disk.Bytes(content))
	}
	if err != nil {
		r.config.Log.Warn("the list of gates that are switched off could not be stored", "error", err)
	}
}
