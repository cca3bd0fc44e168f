package gate

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	standingFileName = "standing"
	standingCopyName = "standing-copy"
	// maxStoredFlips is how many bytes of updates may follow the whole standing, before that is written afresh.
	maxStoredFlips = 2 << 20
)

// standingStore keeps the standing twice, so that one damaged file changes nothing.
type standingStore [2]standingFile

func newStandingStore(dir FS, agency protocol.Key) standingStore {
	seed := uint32(fingerprintOf(agency[:]))
	return standingStore{{dir: dir, name: standingFileName, seed: seed}, {dir: dir, name: standingCopyName, seed: seed}}
}

// load applies the first copy that is whole. A part is an older standing, in which a debtor may be good.
func (s *standingStore) load(chain protocol.Hash, apply func(*Update)) error {
	updates, err := s[0].read(chain)
	copied, copyErr := s[1].read(chain)
	switch {
	case err == nil && !reflect.DeepEqual(updates, copied):
		s[1].size = 0
	case err != nil && copyErr == nil:
		updates = copied
	case err != nil:
		return err
	}
	for _, update := range updates {
		s.noteStamp(update)
		apply(update)
	}
	return nil
}

func (s *standingStore) noteStamp(update *Update) {
	if update.Serial != 0 {
		s[0].issued = Update{Serial: update.Serial, Time: update.Time, Height: update.Height}
		s[1].issued = s[0].issued
	}
}

// save stores an update, whose result is standing. It keeps one file whole at all times.
func (s *standingStore) save(update *Update, standing Standing) error {
	s.noteStamp(update)
	files := []*standingFile{&s[0], &s[1]}
	if s[0].size != 0 && s[1].size == 0 {
		slices.Reverse(files)
	}
	if err := files[0].save(update, standing); err != nil {
		files[1].size = 0
		return err
	}
	return files[1].save(update, standing)
}

// standingFile is one copy of the standing: a frame with all of it, and then a frame for each
// update. Writing all of it each time would wear a gate's flash out.
type standingFile struct {
	name   string
	dir    FS
	seed   uint32 // of the frames, so that another agency's file is not read
	size   int64  // 0 unless the file is known to be whole and up to date
	issued Update // the serial, time and height of the office's last
}

func (s *standingFile) read(chain protocol.Hash) (updates []*Update, err error) {
	file, err := s.dir.Open(s.name)
	if err != nil {
		return nil, fmt.Errorf("opening the standing: %w", err)
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, fmt.Errorf("measuring the standing: %w", err)
	}
	content := make([]byte, min(size, int64(MaxUpdateSize+maxStoredFlips)))
	if n, err := file.ReadAt(content, 0); n < len(content) {
		return nil, fmt.Errorf("reading the standing: %w", err)
	}
	for edition := Edition(0); len(content) > 0 || len(updates) == 0; {
		payload := readFrame(s.seed, content)
		update, err := decodeUpdate(chain, payload)
		if err != nil {
			return nil, err
		}
		if update.From != edition {
			return nil, protocol.Malformed.With("an update of the standing is missing")
		}
		updates = append(updates, update)
		edition = update.To
		content = content[frameHeadSize+len(payload):]
	}
	s.size = size
	return updates, nil
}

// save stores an update, whose result is standing.
func (s *standingFile) save(update *Update, standing Standing) error {
	size := s.size
	s.size = 0
	var err error
	if update.From == 0 || size == 0 || size+int64(len(update.Body)) > int64(len(standing))+maxStoredFlips {
		size, err = s.rewrite(*update, standing)
	} else {
		size, err = s.extend(update, size)
	}
	if err != nil {
		return fmt.Errorf("storing the standing: %w", err)
	}
	s.size = size
	return nil
}

func (s *standingFile) rewrite(whole Update, standing Standing) (size int64, err error) {
	whole.From = 0
	whole.Body = standing
	var note []byte
	if whole.Serial == 0 && s.issued.Serial != 0 && whole.To != 0 { // the standing keeps the office's stamp, and the gate's own height follows
		own := Update{Chain: whole.Chain, Time: whole.Time, Height: whole.Height, From: whole.To, To: whole.To, Size: whole.Size}
		note = own.encode()
		note = append(frameHead(s.seed, note), note...)
		whole.Serial = s.issued.Serial
		whole.Time = s.issued.Time
		whole.Height = s.issued.Height
	}
	payload := whole.encode()
	return int64(frameHeadSize + len(payload) + len(note)), disk.Replace(s.dir, s.name, disk.Throttle{}, func(w io.Writer) error {
		return disk.Bytes(frameHead(s.seed, payload), payload, note)(w)
	})
}

func (s *standingFile) extend(update *Update, at int64) (size int64, err error) {
	file, err := s.dir.Open(s.name)
	if err != nil {
		return 0, err // as it is: save says what was being done
	}
	payload := update.encode()
	n, err := file.WriteAt(append(frameHead(s.seed, payload), payload...), at)
	return at + int64(n), errors.Join(err, file.Sync(), file.Close())
}
