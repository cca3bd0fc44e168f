// Command where shows where a run's time goes. `where record` runs on each machine, and writes a line of
// counters every few seconds. `where table` turns those files into tables for a stretch of the run.
package main

import (
	"errors"
	"fmt"
	"os"
)

func main() {
	err := errors.New("usage: where record -name ROLE:N [-metrics URL] >FILE, or where table -from UNIX -seconds N FILE...; see lab/README.md")
	if len(os.Args) > 1 && os.Args[1] == "record" {
		err = record(os.Args[2:], os.Stdout)
	} else if len(os.Args) > 1 && os.Args[1] == "table" {
		err = table(os.Args[2:], os.Stdout)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "where:", err)
		os.Exit(1)
	}
}
