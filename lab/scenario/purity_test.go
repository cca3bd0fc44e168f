package scenario

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "github.com/kestrel-transit/kestrel/"

// pure lists the packages whose results depend on their input alone (P6).
var pure = []string{
	"protocol", "internal/rules/account", "internal/kit/bounded", "internal/rules/bridge", "internal/rules/chain", "internal/kit/codec", "internal/kit/fields", "internal/kit/probe",
	"internal/rules/merkle", "internal/rules/rollup", "internal/rules/settlement", "internal/raft/recovery",
	"internal/flow", "internal/kit/indexed", "internal/kit/blob", "internal/image", "internal/sequencer/machine", "internal/sequencer/tapwire",
}

// harmless lists all else that they may import. Cores come only through package parallel.
var harmless = []string{
	"bufio", "bytes", "cmp", "container/heap", "container/list", "crypto/sha256",
	"encoding/binary", "encoding/hex", "errors", "fmt", "hash", "hash/maphash", "io",
	"iter", "maps", "math", "math/bits", "slices", "sort", "strconv", "strings", "time",
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519", module + "internal/kit/parallel",
	"github.com/RaduBerinde/btreemap",
	module + "internal/kit/keypool", // what others add to a pool changes no result
	module + "internal/kit/mailbox", // it carries only what changes no result
	module + "internal/kit/warm",    // it only asks for memory ahead
	module + "internal/lanes",       // like the library, it draws random numbers that change no verdict
}

// encoders are pure too, and they alone may import what is in encoding.
var (
	encoders = []string{"internal/kit/versioned", "internal/raft/wire"}
	encoding = []string{
		"hash/crc32", "google.golang.org/protobuf/proto", "google.golang.org/protobuf/reflect/protoreflect",
		module + "internal/raft/wire/wirepb",
	}
)

// partlyHarmless lists all that they may use of the packages that can also do harm.
var partlyHarmless = map[string][]string{
	"time":     {"Duration", "Millisecond", "Second", "Minute", "Hour"},
	"fmt":      {"Errorf", "Sprintf"},
	"parallel": {"Runner"},
	"warm":     {"Value", "Object", "Front", "Due"},
}

func TestPurePackagesHaveNoClockRandomnessGoroutinesOrIO(t *testing.T) {
	for _, directory := range slices.Concat(pure, encoders) {
		imports := slices.Clone(harmless)
		for _, other := range slices.Concat(pure, encoders) {
			imports = append(imports, module+other)
		}
		if slices.Contains(encoders, directory) {
			imports = append(imports, encoding...)
		}
		paths := must(filepath.Glob("../../" + directory + "/*.go"))
		if len(paths) == 0 {
			t.Errorf("%s has no files", directory)
		}
		for _, path := range paths {
			if strings.HasSuffix(path, "_test.go") {
				continue
			}
			files := token.NewFileSet()
			for node := range ast.Preorder(must(parser.ParseFile(files, path, nil, 0))) {
				if what := impurity(node, imports); what != "" {
					t.Errorf("%v: a pure package has %s", files.Position(node.Pos()), what)
				}
			}
		}
	}
}

func impurity(node ast.Node, imports []string) string {
	switch node := node.(type) {
	case *ast.GoStmt, *ast.SelectStmt, *ast.ChanType:
		return "a goroutine or channel"
	case *ast.ImportSpec:
		path := must(strconv.Unquote(node.Path.Value))
		if node.Name != nil || !slices.Contains(imports, path) {
			return "an import of " + path
		}
	case *ast.SelectorExpr:
		if owner, named := node.X.(*ast.Ident); named {
			if allowed, limited := partlyHarmless[owner.Name]; limited && !slices.Contains(allowed, node.Sel.Name) {
				return "a use of " + owner.Name + "." + node.Sel.Name
			}
		}
	}
	return ""
}
