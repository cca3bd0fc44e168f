package settlement_test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/lab/scenario"
)

// TestScripts plays the stories in testdata. lab/scenario/README.md explains their commands.
func TestScripts(t *testing.T) { scenario.RunScripts(t) }
