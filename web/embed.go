// Package web holds the built pages, so that the binary needs nothing beside it
// and building it needs only Go. Their sources are in src/.
package web

import (
	"embed"
	"io/fs"
)

//go:embed all:dist
var built embed.FS

// Pages returns the contents of dist/.
func Pages() fs.FS {
	pages, _ := fs.Sub(built, "dist") // fails only for a name that is not a path
	return pages
}
