package bench

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/kestrel-transit/kestrel/internal/rpc"
)

// Metric reads one series, named with its labels, from a node's metrics. One that is not there is 0.
func (s *Stage) Metric(ctx context.Context, role, address, series string) (float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, rpc.URL(address)+"/metrics", nil)
	if err != nil {
		return 0, fmt.Errorf("making a request for the metrics of %s: %w", address, err)
	}
	request.Close = true
	response, err := rpc.WithRoots(s.File.Roots(role), rpc.NewTransport(nil)).RoundTrip(request)
	if err != nil {
		return 0, fmt.Errorf("fetching the metrics of %s: %w", address, err)
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		if value, found := strings.CutPrefix(lines.Text(), series+" "); found {
			return strconv.ParseFloat(value, 64)
		}
	}
	return 0, lines.Err()
}
