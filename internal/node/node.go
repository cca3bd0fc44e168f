// Package node is what every Kestrel process has in common: its surroundings,
// and an HTTP server with health checks, reflection and metrics.
package node

import (
	"context"
	"log/slog"
	"net"
	"os"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/kestrel-transit/kestrel/internal/account"
	"github.com/kestrel-transit/kestrel/internal/api"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Env is a node's surroundings. Every connection is made through Dial or Listen,
// so that a drill can cut the process off from outside.
type Env struct {
	Address    string // host:port for the API
	AdminToken string // if empty, nobody is an administrator
	Dial       api.Dial
	Listen     func(address string) (net.Listener, error)
	Log        *slog.Logger
	Metrics    *prometheus.Registry
}

// NewEnv returns ordinary surroundings.
func NewEnv(address string, log *slog.Logger) *Env {
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return &Env{
		Address: address, Dial: api.DialTCP, Log: log, Metrics: metrics,
		Listen: func(address string) (net.Listener, error) {
			return new(net.ListenConfig).Listen(context.Background(), "tcp", address)
		},
	}
}

// LoadGenesis reads and indexes a genesis file.
func LoadGenesis(path string) (*account.Genesis, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	genesis, err := protocol.DecodeGenesis(encoded)
	if err != nil {
		return nil, err
	}
	return account.IndexGenesis(genesis)
}

// LoadParams reads only the parameters of a genesis file.
func LoadParams(path string) (protocol.Params, error) {
	file, err := os.Open(path)
	if err != nil {
		return protocol.Params{}, err
	}
	defer file.Close()
	head := make([]byte, protocol.GenesisHeadSize)
	n, _ := file.ReadAt(head, 0) // a short file is refused below, with a better message
	return protocol.DecodeGenesisParams(head[:n])
}
