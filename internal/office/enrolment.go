package office

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"regexp"
	"strings"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/kit/textfile"
	"github.com/kestrel-transit/kestrel/internal/sheet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// GatesFileName is the usual name of the list of enrolled gates.
const GatesFileName = "gates.csv"

var gateName = regexp.MustCompile(`^[\pL\pN][\pL\pM\pN #._/'-]{0,63}$`)

// Enrolment is a file with a line "name,address" for each gate. If there is no such file, no gate is enrolled.
type Enrolment struct {
	path string
	log  *slog.Logger

	mu     sync.Mutex
	gates  map[protocol.Key]string
	parsed fs.FileInfo // of the file, when it was last read whole
	fault  error       // why the gates are not those of the file
}

// OpenEnrolment refuses a file with any bad line.
func OpenEnrolment(path string, log *slog.Logger) (*Enrolment, error) {
	e := &Enrolment{path: path, log: log}
	e.fault = e.refresh()
	return e, e.fault
}

// Gates returns each gate's name, as of the last time that the file was good. The caller must not change the map.
func (e *Enrolment) Gates() map[protocol.Key]string {
	e.mu.Lock()
	defer e.mu.Unlock()
	err := e.refresh()
	if err != nil && (e.fault == nil || e.fault.Error() != err.Error()) {
		e.log.Error("the list of gates is left as it was", "error", err)
	}
	e.fault = err
	return e.gates
}

// Fault says why the file does not count as it is now, or is empty.
func (e *Enrolment) Fault() string {
	e.Gates()
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.fault == nil {
		return ""
	}
	return "it cannot read its list of gates, and goes by an earlier one: its log says why"
}

func (e *Enrolment) refresh() error {
	info, err := os.Stat(e.path)
	if err == nil && os.SameFile(info, e.parsed) && info.ModTime().Equal(e.parsed.ModTime()) && info.Size() == e.parsed.Size() {
		return e.fault
	}
	e.parsed = nil
	content, err := textfile.Read(e.path)
	if errors.Is(err, fs.ErrNotExist) { // if an editor is replacing it, gates will call again
		e.gates = nil
		return nil
	} else if err != nil {
		return fmt.Errorf("reading the list of gates: %w", err)
	}
	e.parsed = info
	gates, err := parseGates(string(content))
	if err != nil {
		return protocol.Malformed.With("%s: %v", e.path, err)
	}
	e.gates = gates
	return nil
}

var (
	comment = regexp.MustCompile(`(?m)^#.*$`)
	// numberedGate could be a gate named #2, or a gate named 2 that is to be left out, and so is refused.
	numberedGate = regexp.MustCompile(`(?i)^#\d.*kes1`)
	separators   = regexp.MustCompile(`[,;\t]`)
	// otherHeader matches a header of two columns that has another word for the name, and captures what is around that.
	otherHeader = regexp.MustCompile(`(?i)\A(\s*)[^\n]*([,;\t][ "]*address[ "]*(?:\r?\n|\z))`)
	// firstGate matches a list that has no header, and captures its separator and the rest of its first row.
	firstGate = regexp.MustCompile(`(?i)\A[\s,;]*[^\n]*?([,;\t])[ "]*kes1(.*)`)
)

func parseGates(text string) (map[protocol.Key]string, error) {
	gates := map[protocol.Key]string{}
	text = comment.ReplaceAllStringFunc(text, func(line string) string {
		if numberedGate.MatchString(line) {
			return line
		}
		return ""
	})
	if strings.Trim(text, ",; \t\r\n") == "" {
		return gates, nil
	}
	header, _, _ := strings.Cut(strings.TrimSpace(text), "\n")
	if len(separators.FindAllString(header, 2)) == 1 {
		text = otherHeader.ReplaceAllString(text, "${1}name$2")
	}
	headless := firstGate.FindStringSubmatch(text)
	if headless != nil {
		separator := headless[1]
		text = "name" + separator + "address" + strings.Repeat(separator+"note", strings.Count(headless[2], separator)) + "\n" + text
	}
	err := sheet.Read(strings.NewReader(text), []sheet.Column{{Name: "name"}, {Name: "address"}}, func(_ int, cells []string) error {
		key, err := protocol.ParseKey(cells[1])
		switch {
		case err != nil:
			return err // as it is: Read names the line
		case !gateName.MatchString(cells[0]):
			return errors.New("a gate's name starts with a letter or digit (put a space after # to leave the gate out), and has up to 64 of those, spaces and # . _ / ' -")
		case gates[key] != "":
			return fmt.Errorf("that address is already the gate %s", gates[key])
		}
		gates[key] = cells[0]
		return nil
	})
	if err != nil && headless != nil {
		err = fmt.Errorf("counting a header name,address as line 1: %w", err)
	}
	return gates, err
}
