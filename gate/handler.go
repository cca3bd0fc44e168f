package gate

import (
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Handler answers the gate page at /gates and below, for some gates by name. Whoever
// can reach it can show them a code, as if she stood at the scanner.
func Handler(gates map[string]*Gate) http.Handler {
	type description struct {
		Name   string          `json:"name"`
		Agency string          `json:"agency"`
		Fare   protocol.Amount `json:"fare"`
		Role   Role            `json:"role"`
		Place  string          `json:"place,omitempty"`
		Status
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /gates", func(w http.ResponseWriter, _ *http.Request) {
		all := []description{}
		for _, name := range slices.Sorted(maps.Keys(gates)) {
			config := &gates[name].config
			agency := config.Bulletin.Agency()
			all = append(all, description{Name: name, Agency: agency.Name, Fare: agency.Fare, Role: config.Role, Place: config.Place, Status: gates[name].Status()})
		}
		writeJSON(w, http.StatusOK, all)
	})
	post := func(call string, serve func(g *Gate, w http.ResponseWriter, r *http.Request, body string)) {
		mux.HandleFunc("POST /gates/{name}/"+call, func(w http.ResponseWriter, r *http.Request) {
			gate, found := gates[r.PathValue("name")]
			if !found {
				writeJSON(w, http.StatusNotFound, Failure{protocol.NotFound, "there is no such gate"})
				return
			}
			body, err := io.ReadAll(io.LimitReader(r.Body, int64(2*MaxCodeLength))) // enough to be refused as too long
			if err != nil {
				writeJSON(w, http.StatusBadRequest, Failure{protocol.Malformed, "the request did not arrive whole"})
				return
			}
			serve(gate, w, r, strings.TrimSpace(string(body)))
		})
	}
	post("scan", (*Gate).serveScan)
	post("passed", (*Gate).servePassed)
	return mux
}

// maxScanName bounds what a page may call a scan.
const maxScanName = 64

func (g *Gate) serveScan(w http.ResponseWriter, r *http.Request, code string) {
	scan := r.URL.Query().Get("scan")
	if len(scan) > maxScanName {
		writeJSON(w, http.StatusBadRequest, Failure{protocol.TooLarge, "the scan's name is too long"})
		return
	}
	g.show(code, scan, func(verdict Verdict) bool {
		isThere := r.Context().Err() == nil // asked first, since a caller may hang up as soon as it has the verdict
		writeJSON(w, http.StatusOK, verdict)
		err := http.NewResponseController(w).Flush()
		return isThere && (err == nil || errors.Is(err, http.ErrNotSupported))
	})
}

func (g *Gate) servePassed(w http.ResponseWriter, _ *http.Request, body string) {
	id, err := protocol.ParseHash(body)
	switch {
	case err != nil:
		writeJSON(w, http.StatusBadRequest, Failure{protocol.Malformed, "the body is not a verdict's id"})
	case g.notePassage(func(o opening) bool { return o.id == id }) != nil:
		writeJSON(w, http.StatusServiceUnavailable, Failure{OutOfOrder, "the journal cannot be written"})
	default:
		writeJSON(w, http.StatusOK, struct{}{})
	}
}

func writeJSON(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(value) // the caller may have gone
}
