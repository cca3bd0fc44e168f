package devnet

import (
	"fmt"
	"io"
	"os"

	"github.com/kestrel-transit/kestrel/internal/devnet/isolate"
)

// This file is the node's side of supervision.

// ExitWithSupervisor ends this process when its standard input closes, which
// means that the Net that started it is gone. A node is safe to end at any instant.
func ExitWithSupervisor() {
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // an error means the same as the end
		os.Exit(1)
	}()
}

// ReportSwitch tells the supervisor how this process's isolate.Board stands.
// It is due once the switch obeys signals, and after each of them.
func ReportSwitch(wiring isolate.Wiring) { fmt.Println(wiring) }
