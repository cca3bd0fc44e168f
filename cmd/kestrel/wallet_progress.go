package main

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/kestrel-transit/kestrel/protocol"
)

// linesPerWait is how often a wait is reported where no bar can be drawn.
const linesPerWait = 4

func isTerminal(stream io.Writer) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// countdown shows waits that are measured in blocks: as a bar on a terminal, and
// otherwise as a few plain lines.
type countdown struct {
	*app
	blockTime time.Duration // 0 if blocks do not stand for time

	label string
	total protocol.Height
	part  protocol.Height
	bar   *progressbar.ProgressBar
}

// due reports whether a wait is new, or has moved enough to deserve a line.
func (c *countdown) due(label string, left, total protocol.Height) bool {
	part := (total - left) * linesPerWait / max(total, 1)
	changed := label != c.label || total != c.total
	if changed {
		c.end()
	}
	changed = changed || part != c.part
	c.label = label
	c.total = total
	c.part = part
	return changed
}

// show says that left blocks of total remain.
func (c *countdown) show(label string, left, total protocol.Height) {
	total = max(total, left)
	due := c.due(label, left, total)
	text := label
	if total > 0 {
		text = fmt.Sprintf("%s: %s left", label, c.blocks(left))
	}
	if c.JSON || total == 0 || !isTerminal(c.Stderr) {
		if due {
			c.Note("%s", text)
		}
		return
	}
	if c.bar == nil {
		// One more than the total, or the bar would end itself, and a reorg may set it back.
		c.bar = progressbar.NewOptions64(int64(total)+1, progressbar.OptionSetWriter(c.Stderr), progressbar.OptionSetWidth(12),
			progressbar.OptionSetPredictTime(false), progressbar.OptionSetElapsedTime(false), progressbar.OptionThrottle(50*time.Millisecond))
	}
	c.bar.Describe(text)
	_ = c.bar.Set64(int64(total - left)) // progress that cannot be shown is no failure
}

// end takes the bar away, to make room for other output.
func (c *countdown) end() {
	if c.bar != nil {
		_ = c.bar.Clear()
	}
	c.bar = nil
	c.label = ""
}

func (c *countdown) blocks(n protocol.Height) string {
	text := counted(n, "block", "blocks")
	if wait := (time.Duration(n) * c.blockTime).Round(time.Second); wait > 0 {
		text += fmt.Sprintf(" (%v)", wait)
	}
	return text
}

// counted returns a number with the right form of its noun.
func counted[N ~uint64](n N, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return fmt.Sprintf("%d %s", n, many)
}
