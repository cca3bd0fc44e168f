package raft

import (
	"net"
	"time"
)

// Measure makes every connection seem to have a round trip.
func (c *Config) Measure(roundTrip time.Duration) {
	c.measure = func(net.Conn) (time.Duration, bool) { return roundTrip, true }
}
