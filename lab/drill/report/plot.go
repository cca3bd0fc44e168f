package report

import (
	"fmt"
	"html"
	"math"
	"strings"
)

// The layout of a plot, in pixels.
const (
	width, height = 960, 330
	left, right   = 56, width - 16
	top, bottom   = 64, height - 40
	letterWidth   = 6.6 // enough for any sans-serif at 12 pixels
	markRows      = 4
)

var colours = []string{"#1f6feb", "#e07b00", "#1a8f5a", "#8250df", "#7b8794"}

// Plot is some lines over one span of time.
type Plot struct {
	Name     string // of its file
	Title    string // with the unit
	XLabel   string
	From, To float64
	Log      bool // the vertical scale
	Steps    bool // a value holds until the next one

	Lines  []Line
	Marks  []Mark  // vertical
	Limits []Mark  // horizontal
	Shades []Shade // behind everything
}

// Line is a series in the order of X.
type Line struct {
	Label  string
	Points []Point
}

// Point is one value. A Y that is NaN breaks the line, and one that is infinite lies on the top edge.
type Point struct{ X, Y float64 }

// Mark is a labelled rule across the plot.
type Mark struct {
	At    float64
	Label string
}

// Shade sets a span apart. All of a plot's shades share the first one's label.
type Shade struct {
	From, To float64
	Label    string
}

// canvas is a plot being drawn.
type canvas struct {
	strings.Builder
	*Plot
	x, y axis
}

// SVG returns the plot as a document that can also be put straight into HTML.
func (p *Plot) SVG() string {
	c := &canvas{Plot: p, x: axis{low: p.From, high: max(p.To, p.From+1), first: left, last: right}, y: p.verticalAxis()}
	fmt.Fprintf(c, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" role="img" font-family="system-ui, sans-serif" font-size="12">`+"\n", width, height)
	fmt.Fprintf(c, `<title>%s</title><rect width="100%%" height="100%%" fill="#fff"/>`+"\n", html.EscapeString(p.Title))
	c.text(0, 18, `font-size="16" font-weight="600" fill="#1f2933"`, p.Title)
	for _, shade := range p.Shades {
		from := c.x.pixel(shade.From)
		to := c.x.pixel(shade.To)
		fmt.Fprintf(c, `<rect x="%.1f" y="%d" width="%.1f" height="%d" fill="#f0f2f5"/>`+"\n", from, top, to-from, bottom-top)
	}
	c.drawGrid()
	for i, line := range p.Lines {
		c.drawLine(line, colours[i%len(colours)])
	}
	c.drawMarks()
	c.drawLegend()
	return c.String() + "</svg>\n"
}

func (p *Plot) shows(x float64) bool { return p.From <= x && x <= p.To }

func (p *Plot) verticalAxis() axis {
	a := axis{high: 1, first: bottom, last: top, log: p.Log}
	if p.Log {
		a.low = 1
	}
	for _, limit := range p.Limits {
		a.high = max(a.high, 1.1*limit.At)
	}
	for _, line := range p.Lines {
		for _, point := range line.Points {
			if p.shows(point.X) && point.Y > 0 && !math.IsInf(point.Y, 0) {
				a.low = min(a.low, point.Y)
				a.high = max(a.high, point.Y)
			}
		}
	}
	return a.widen()
}

func (c *canvas) text(x, y float64, attributes, text string) {
	fmt.Fprintf(c, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, attributes, html.EscapeString(text))
}

func (c *canvas) rule(x1, y1, x2, y2 float64, attributes string) {
	fmt.Fprintf(c, `<path d="M%.1f %.1fL%.1f %.1f" %s/>`+"\n", x1, y1, x2, y2, attributes)
}

func (c *canvas) drawGrid() {
	for _, value := range c.y.ticks() {
		y := c.y.pixel(value)
		c.rule(left, y, right, y, `stroke="#e0e4e8"`)
		c.text(left-8, y+4, `text-anchor="end" fill="#616e7c"`, short(value))
	}
	for _, value := range c.x.ticks() {
		x := c.x.pixel(value)
		c.rule(x, bottom, x, bottom+4, `stroke="#9aa5b1"`)
		c.text(x, bottom+18, `text-anchor="middle" fill="#616e7c"`, short(value))
	}
	c.text((left+right)/2, height-4, `text-anchor="middle" fill="#616e7c"`, c.XLabel)
}

func (c *canvas) drawLine(line Line, colour string) {
	var path strings.Builder
	var lastX, lastY float64
	drawing := false
	for _, point := range line.Points {
		if math.IsNaN(point.Y) || !c.shows(point.X) {
			drawing = false
			continue
		}
		x := c.x.pixel(point.X)
		y := c.y.pixel(point.Y)
		switch {
		case !drawing:
			fmt.Fprintf(&path, "M%.1f %.1fh0", x, y) // so that a lone point shows as a dot
		case math.Abs(x-lastX)+math.Abs(y-lastY) < 1:
			continue
		case c.Steps:
			fmt.Fprintf(&path, "H%.1fV%.1f", x, y)
		default:
			fmt.Fprintf(&path, "L%.1f %.1f", x, y)
		}
		lastX = x
		lastY = y
		drawing = true
	}
	fmt.Fprintf(c, `<path d="%s" fill="none" stroke="%s" stroke-width="1.8" stroke-linejoin="round" stroke-linecap="round"/>`+"\n", path.String(), colour)
}

// drawMarks gives each label the first row in which it covers no other.
func (c *canvas) drawMarks() {
	const halo = ` stroke="#fff" stroke-width="3" paint-order="stroke"`
	for _, limit := range c.Limits {
		y := c.y.pixel(limit.At)
		c.rule(left, y, right, y, `stroke="#52606d" stroke-dasharray="2 4"`)
		c.text(right, y-5, `text-anchor="end" fill="#52606d"`+halo, limit.Label)
	}
	for _, mark := range c.Marks {
		if x := c.x.pixel(mark.At); c.shows(mark.At) {
			c.rule(x, top-14, x, bottom, `stroke="#c62828" stroke-dasharray="4 3" opacity=".7"`)
		}
	}
	var taken [markRows]float64
	for _, mark := range c.Marks {
		start := c.x.pixel(mark.At) + 4
		length := letterWidth * float64(len(mark.Label))
		anchor := start
		attributes := `fill="#c62828"`
		if start+length > width {
			// The label goes to the left of its mark.
			anchor = start - 8
			start = anchor - length
			attributes = `text-anchor="end" fill="#c62828"`
		}
		for row := 0; row < markRows && c.shows(mark.At); row++ {
			if taken[row] <= start {
				taken[row] = start + length
				c.text(anchor, float64(top-4+15*row), attributes+halo, mark.Label)
				break
			}
		}
	}
}

func (c *canvas) drawLegend() {
	x := float64(left)
	entry := func(stroke, label string) {
		c.rule(x, 34, x+18, 34, stroke)
		c.text(x+24, 38, `fill="#323f4b"`, label)
		x += 42 + letterWidth*float64(len(label))
	}
	for i, line := range c.Lines {
		entry(`stroke-width="3" stroke="`+colours[i%len(colours)]+`"`, line.Label)
	}
	for _, shade := range c.Shades {
		if shade.From < c.To && shade.To > c.From {
			entry(`stroke-width="12" stroke="#e6e9ed"`, c.Shades[0].Label)
			break
		}
	}
}
