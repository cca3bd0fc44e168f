// Package pages serves the built web pages from memory, with the headers that protect a wallet.
package pages

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"mime"
	"net/http"
	"path"
	"strconv"
	"strings"
)

// StandaloneExit is the exit page that needs no other file. Base nodes serve it, and a backup file is a copy of it.
const StandaloneExit = "recover.html"

const (
	// contentPolicy lets a page load code from its own origin only, and run none
	// inline: a wallet's key is within reach of any script that runs there. It may
	// call any address, because the rider chooses her base nodes. A policy cannot name
	// all of 127.0.0.0/8, so it is the page that keeps plain HTTP to loopback.
	contentPolicy = "default-src 'self'; connect-src 'self' https: http:; " +
		"img-src 'self' data: blob:; object-src 'none'; base-uri 'none'; form-action 'self'; frame-ancestors 'none'"
	// standalonePolicy is the one rule that a page cannot state for itself. StandaloneExit
	// carries the rest, with the hash of its inline script, so that they hold for a saved copy too.
	standalonePolicy = "frame-ancestors 'none'"
)

// Harden sets the headers that every answer to a page has.
func Harden(header http.Header) {
	header.Set("Content-Security-Policy", contentPolicy)
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	header.Set("Permissions-Policy", "camera=(self), geolocation=(), microphone=()")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("X-Content-Type-Options", "nosniff")
	// Names stay the same from one build to the next, so a browser must ask each time.
	header.Set("Cache-Control", "no-cache")
}

// Site maps a path to its file.
type Site map[string]*File

// Load reads every file of a site. A page is served with and without ".html".
func Load(files fs.FS) (Site, error) {
	site := Site{}
	err := fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := LoadFile(files, name)
		if err != nil {
			return err
		}
		site["/"+name] = file
		site["/"+strings.TrimSuffix(name, ".html")] = file
		if name == "index.html" {
			site["/"] = file
		}
		return nil
	})
	return site, err // as it is: LoadFile says what was being read
}

func (s Site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	file := s[r.URL.Path]
	if file == nil || r.Method != http.MethodGet && r.Method != http.MethodHead {
		Harden(w.Header())
		http.NotFound(w, r)
		return
	}
	file.ServeHTTP(w, r)
}

// File is one file. It is compressed once, so serving it costs only the write.
type File struct {
	contentType string
	policy      string
	etag        string
	plain       []byte
	gzipped     []byte
}

// LoadFile reads one file.
func LoadFile(files fs.FS, name string) (*File, error) {
	content, err := fs.ReadFile(files, name)
	if err != nil {
		return nil, fmt.Errorf("reading the web pages: %w", err)
	}
	var gzipped bytes.Buffer
	compressor := gzip.NewWriter(&gzipped)
	_, _ = compressor.Write(content) // a buffer takes everything
	_ = compressor.Close()
	file := &File{
		contentType: cmp.Or(mime.TypeByExtension(path.Ext(name)), http.DetectContentType(content)),
		policy:      contentPolicy,
		etag:        fmt.Sprintf(`W/"%.12x"`, sha256.Sum256(content)), // weak, since it covers both encodings
		plain:       content,
		gzipped:     gzipped.Bytes(),
	}
	if name == StandaloneExit {
		file.policy = standalonePolicy
	}
	return file, nil
}

// ServeHTTP answers with one write, which a base node cuts into pieces that fit the caller's share.
func (f *File) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	header := w.Header()
	Harden(header)
	header.Set("Content-Security-Policy", f.policy)
	header.Set("ETag", f.etag)
	header.Set("Vary", "Accept-Encoding")
	if strings.Contains(r.Header.Get("If-None-Match"), f.etag) {
		w.WriteHeader(http.StatusNotModified)
		return
	}
	content := f.plain
	if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		content = f.gzipped
		header.Set("Content-Encoding", "gzip")
	}
	header.Set("Content-Type", f.contentType)
	header.Set("Content-Length", strconv.Itoa(len(content)))
	_, _ = w.Write(content) // the caller may have gone
}
