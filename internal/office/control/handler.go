package control

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Where the room answers wallets, and staff.
const (
	TimePath    = "/agency/time"
	SummaryPath = "/agency/control/summary"
	GatesPath   = "/agency/control/gates"
)

// Mount adds the room's calls to those of an office. admit refuses a request that is not the administrator's.
func (r *Room) Mount(mux *http.ServeMux, admit func(*http.Request) error) {
	handle := func(pattern string, serve func(*http.Request) (any, error)) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, request *http.Request) {
			answer, err := serve(request)
			respond(w, answer, err)
		})
	}
	handle("POST "+gate.HeartbeatPath, func(request *http.Request) (any, error) {
		signed, err := io.ReadAll(io.LimitReader(request.Body, gate.MaxHeartbeatSize+1))
		if err != nil {
			return nil, protocol.Malformed.With("the heartbeat did not arrive whole")
		}
		return r.Heartbeat(request.Context(), signed)
	})
	handle("GET "+TimePath, func(*http.Request) (any, error) {
		return map[string]int64{"timeMs": r.config.Now().UnixMilli()}, nil
	})
	handle("GET "+SummaryPath, func(request *http.Request) (any, error) {
		if admit(request) != nil {
			return r.Summary().Public(), nil
		}
		return r.Summary(), nil
	})
	handle("GET "+GatesPath, func(request *http.Request) (any, error) {
		if err := admit(request); err != nil {
			return nil, err
		}
		return r.Rows(), nil
	})
}

// respond writes bytes as they are, and anything else as JSON.
func respond(w http.ResponseWriter, answer any, err error) {
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	if signed, isBytes := answer.([]byte); isBytes && err == nil {
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = w.Write(signed) // the caller may have gone
		return
	}
	w.Header().Set("Content-Type", "application/json")
	if err != nil {
		failure := gate.Failure{Code: protocol.CodeOf(err), Message: err.Error()}
		if coded, ok := errors.AsType[*protocol.Error](err); ok {
			failure.Message = coded.Detail
		}
		w.WriteHeader(statusOf(failure.Code))
		answer = failure
	}
	_ = json.NewEncoder(w).Encode(answer) // likewise
}

func statusOf(code protocol.Code) int {
	switch {
	case code == protocol.Forbidden:
		return http.StatusForbidden
	case code.Class() != protocol.Refused:
		return http.StatusServiceUnavailable
	}
	return http.StatusBadRequest
}
