// Package report writes the page that a drill leaves behind: one HTML file that
// needs no script and no network, and each of its plots as an SVG file as well.
// It knows nothing of what the figures mean. journal/decisions/093 says why it uses no plotting library.
package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"os"
	"path/filepath"
)

// File is the name of the page within its directory.
const File = "report.html"

// Page is a whole report.
type Page struct {
	Title, Story string
	Verdicts     []Verdict
	Problems     []string
	Tables       []Table
	Plots        []Plot
	Footnote     string // set in fixed width
}

// Grade is how a verdict or a row is marked.
type Grade string

const (
	Good     Grade = "good"
	Bad      Grade = "bad"
	Ungraded Grade = "ungraded"
)

// Verdict is a headline.
type Verdict struct {
	Text  string
	Grade Grade
}

// Table holds figures against their targets.
type Table struct {
	Title, Note string
	Rows        []Row
}

// Row is one figure.
type Row struct {
	What, Target, Reached string
	Verdict
}

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New(File).Funcs(template.FuncMap{
	"svg": func(p Plot) template.HTML { return template.HTML(p.SVG()) }, // which escapes its own text
}).Parse(pageSource))

// Write puts the page and its plots in dir.
func (p *Page) Write(dir string) error {
	for _, plot := range p.Plots {
		if err := os.WriteFile(filepath.Join(dir, plot.Name+".svg"), []byte(plot.SVG()), 0o644); err != nil {
			return fmt.Errorf("saving the plot %s: %w", plot.Name, err)
		}
	}
	var page bytes.Buffer
	if err := pageTemplate.Execute(&page, p); err != nil {
		return fmt.Errorf("filling in the page: %w", err)
	}
	return os.WriteFile(filepath.Join(dir, File), page.Bytes(), 0o644)
}
