package report

import (
	"fmt"
	"image/color"
	"math"
	"strconv"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/text"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

// The layout of a plot, in points.
const (
	width, height = 720, 250
	legendWidth   = 150
	// markRows is how many labels of marks may stand above one another.
	markRows = 4
)

var (
	lineColours = []color.Color{rgb(0x1f6feb), rgb(0xe07b00), rgb(0x1a8f5a), rgb(0x8250df), rgb(0x7b8794)}
	gridColour  = rgb(0xe0e4e8)
	shadeColour = rgb(0xeceff3)
	limitColour = rgb(0x52606d)
	markColour  = rgb(0xc62828)
	sansSerif   = font.Font{Typeface: "Liberation", Variant: "Sans"}
)

func rgb(hex uint32) color.Color {
	return color.RGBA{R: uint8(hex >> 16), G: uint8(hex >> 8), B: uint8(hex), A: 0xff}
}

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

// SVG returns the plot as a document that can also be put straight into HTML.
func (p *Plot) SVG() (string, error) {
	figure := p.newFigure()
	legend := plot.NewLegend()
	legend.Top = true
	legend.Left = true
	legend.TextStyle.Font = font.From(sansSerif, 9)
	bottom := figure.Y.Min
	top := figure.Y.Max

	for i, shade := range p.visibleShades() {
		area := &plotter.Polygon{Color: shadeColour}
		area.XYs = []plotter.XYs{{{X: shade.From, Y: bottom}, {X: shade.To, Y: bottom}, {X: shade.To, Y: top}, {X: shade.From, Y: top}}}
		figure.Add(area)
		if i == 0 {
			legend.Add(p.Shades[0].Label, area)
		}
	}
	figure.Add(&plotter.Grid{Horizontal: draw.LineStyle{Color: gridColour, Width: 0.75}})
	for i, line := range p.Lines {
		style := draw.LineStyle{Color: lineColours[i%len(lineColours)], Width: 1.4}
		legend.Add(line.Label, &plotter.Line{LineStyle: style})
		for _, run := range p.unbrokenRuns(line, bottom, top) {
			figure.Add(p.plotterOf(run, style))
		}
	}
	figure.Add(rules{p})

	svg := vgsvg.New(width, height)
	canvas := draw.New(svg)
	figure.Draw(draw.Crop(canvas, 0, -legendWidth, 0, 0))
	legend.Draw(draw.Crop(canvas, width-legendWidth+8, 0, 0, -20))
	var document strings.Builder
	if _, err := svg.WriteTo(&document); err != nil {
		return "", fmt.Errorf("drawing the plot %s: %w", p.Name, err)
	}
	_, element, _ := strings.Cut(document.String(), "<svg") // HTML has no place for an XML declaration
	return "<svg" + element, nil
}

// newFigure returns the title and the axes.
func (p *Plot) newFigure() *plot.Plot {
	figure := plot.New()
	figure.Title.Text = p.Title
	figure.Title.TextStyle.Font = font.From(sansSerif, 12)
	figure.Title.Padding = 6
	figure.X.Label.Text = p.XLabel
	figure.X.Min = p.From
	figure.X.Max = max(p.To, p.From+1)
	figure.Y.Min, figure.Y.Max = p.verticalRange()
	figure.Y.Tick.Marker = shortTicks{plot.DefaultTicks{}}
	if p.Log {
		figure.Y.Scale = plot.LogScale{}
		figure.Y.Tick.Marker = shortTicks{plot.LogTicks{}}
	}
	for _, axis := range []*plot.Axis{&figure.X, &figure.Y} {
		axis.Label.TextStyle.Font = font.From(sansSerif, 9)
		axis.Tick.Label.Font = font.From(sansSerif, 9)
	}
	return figure
}

func (p *Plot) shows(x float64) bool { return p.From <= x && x <= p.To }

// verticalRange covers the limits and every finite value. A logarithmic one ends at powers of ten.
func (p *Plot) verticalRange() (bottom, top float64) {
	bottom = 1
	top = 1
	for _, limit := range p.Limits {
		top = max(top, limit.At)
	}
	for _, line := range p.Lines {
		for _, point := range line.Points {
			if p.shows(point.X) && point.Y > 0 && !math.IsInf(point.Y, 0) {
				bottom = min(bottom, point.Y)
				top = max(top, point.Y)
			}
		}
	}
	top *= 1.1
	if !p.Log {
		return 0, top
	}
	return math.Pow(10, math.Floor(math.Log10(bottom))), math.Pow(10, math.Ceil(math.Log10(top)))
}

func (p *Plot) visibleShades() (visible []Shade) {
	for _, shade := range p.Shades {
		if shade.From < p.To && shade.To > p.From {
			visible = append(visible, Shade{From: max(shade.From, p.From), To: min(shade.To, p.To)})
		}
	}
	return visible
}

// unbrokenRuns splits a line at its gaps, and puts what is off the scale on the edge.
// The library takes only finite values, and only positive ones on a logarithmic scale.
func (p *Plot) unbrokenRuns(line Line, bottom, top float64) (runs []plotter.XYs) {
	broken := true
	for _, point := range line.Points {
		if math.IsNaN(point.Y) || !p.shows(point.X) {
			broken = true
			continue
		}
		if broken {
			runs = append(runs, nil)
			broken = false
		}
		last := len(runs) - 1
		runs[last] = append(runs[last], plotter.XY{X: point.X, Y: min(max(point.Y, bottom), top)})
	}
	return runs
}

func (p *Plot) plotterOf(run plotter.XYs, style draw.LineStyle) plot.Plotter {
	if len(run) == 1 {
		return &plotter.Scatter{XYs: run, GlyphStyle: draw.GlyphStyle{Color: style.Color, Radius: style.Width, Shape: draw.CircleGlyph{}}}
	}
	line := &plotter.Line{XYs: run, LineStyle: style}
	if p.Steps {
		line.StepStyle = plotter.PostStep
	}
	return line
}

// rules draws a plot's limits and marks.
type rules struct{ of *Plot }

// Plot gives each mark's label the first row in which it covers no other.
func (r rules) Plot(c draw.Canvas, figure *plot.Plot) {
	toX, toY := figure.Transforms(&c)
	label := figure.X.Tick.Label
	label.Color = limitColour
	label.XAlign = text.XRight
	label.YAlign = text.YBottom
	for _, limit := range r.of.Limits {
		y := toY(limit.At)
		c.StrokeLine2(draw.LineStyle{Color: limitColour, Width: 0.75, Dashes: []vg.Length{1.5, 3}}, c.Min.X, y, c.Max.X, y)
		c.FillText(label, vg.Point{X: c.Max.X, Y: y + 2}, limit.Label)
	}

	label.Color = markColour
	label.XAlign = text.XLeft
	label.YAlign = text.YTop
	var taken [markRows]vg.Length
	for _, mark := range r.of.Marks {
		if !r.of.shows(mark.At) {
			continue
		}
		x := toX(mark.At)
		c.StrokeLine2(draw.LineStyle{Color: markColour, Width: 0.6, Dashes: []vg.Length{3, 2}}, x, c.Min.Y, x, c.Max.Y)
		length := label.Width(mark.Label)
		start := min(x+3, c.Max.X-length)
		for row := range markRows {
			if taken[row] <= start {
				taken[row] = start + length
				c.FillText(label, vg.Point{X: start, Y: c.Max.Y - 11*vg.Length(row)}, mark.Label)
				break
			}
		}
	}
}

// shortTicks writes 2500000 as 2.5M.
type shortTicks struct{ plot.Ticker }

func (s shortTicks) Ticks(low, high float64) []plot.Tick {
	ticks := s.Ticker.Ticks(low, high)
	for i, tick := range ticks {
		if !tick.IsMinor() {
			ticks[i].Label = short(tick.Value)
		}
	}
	return ticks
}

func short(value float64) string {
	suffix := ""
	if math.Abs(value) >= 10_000 {
		for _, larger := range []string{"k", "M", "G", "T"} {
			if math.Abs(value) >= 1000 {
				value /= 1000
				suffix = larger
			}
		}
	}
	return strconv.FormatFloat(value, 'g', 6, 64) + suffix
}
