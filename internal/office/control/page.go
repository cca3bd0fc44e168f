package control

import (
	"net/http"
	"path"
	"strings"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/node/pages"
	"github.com/kestrel-transit/kestrel/protocol"
	"github.com/kestrel-transit/kestrel/web"
)

// PagePath is where an office serves the control room's page, and below it the desk's and the inspector's.
const PagePath = "/control/"

var site = sync.OnceValues(func() (pages.Site, error) { return pages.Load(web.Pages()) })

// ServePage serves those pages and what they load. It serves no other, so that no wallet keeps a key at the office's origin.
func ServePage(w http.ResponseWriter, r *http.Request) {
	files, err := site()
	if err != nil {
		Respond(w, nil, protocol.Unavailable.With("%v", err))
		return
	}
	name := strings.TrimPrefix(r.URL.Path, PagePath)
	switch kind := path.Ext(name); {
	case name == "":
		files["/control.html"].ServeHTTP(w, r)
	case name == "desk" || name == "inspect":
		files["/"+name+".html"].ServeHTTP(w, r)
	case files["/"+name] != nil && (kind == ".js" || kind == ".css" || kind == ".svg"):
		files["/"+name].ServeHTTP(w, r)
	default:
		http.NotFound(w, r)
	}
}
