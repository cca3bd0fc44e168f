package main

import (
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// It finds gaps in a package's tests: the bridge's missed 32 mutants before it was used, and none after. It is off
// because it takes minutes and its output needs reading. Turn it on after changing a rule (journal/decisions/090).
var mutate = flag.String("mutate", "", "files for TestMutants, separated by commas, from the repository's root")

// mutant is a file with the bytes from one offset to another replaced.
type mutant struct {
	from, to    int
	replacement string
}

// TestMutants makes every small change of three kinds to some files, one at a time, and
// reports those that the file's own package does not notice. Each takes a few seconds, and
// some change nothing that matters, so it is a tool to run by hand and to read:
//
//	go test ./lab/planted -run Mutants -timeout 1h -mutate internal/rules/bridge/claim.go
func TestMutants(t *testing.T) {
	if *mutate == "" {
		t.Skip("runs only with -mutate")
	}
	for path := range strings.SplitSeq(*mutate, ",") {
		original, err := filepath.Abs(filepath.Join(root, path))
		if err != nil {
			t.Fatal(err)
		}
		encoded, err := os.ReadFile(original)
		if err != nil {
			t.Fatal(err)
		}
		source := string(encoded)
		for _, m := range mutantsOf(t, source) {
			line := 1 + strings.Count(source[:m.from], "\n")
			t.Run(fmt.Sprint(filepath.Base(path), ":", line), func(t *testing.T) {
				t.Parallel()
				scratch := t.TempDir()
				changed := filepath.Join(scratch, "mutant.go")
				if err := os.WriteFile(changed, []byte(source[:m.from]+m.replacement+source[m.to:]), 0o644); err != nil {
					t.Fatal(err)
				}
				arguments := append([]string{"-timeout=1m"}, ownTests(filepath.Dir(path))...)
				err := goWithCopies(t.Context(), root, scratch, map[string]string{original: changed}, "test", arguments...)
				switch {
				case err == nil:
					t.Errorf("%s:%d survives as: %s", path, line, m.replacement)
				case !failedTest.MatchString(err.Error()):
					t.Skipf("the tests did not run: %v", err)
				}
			})
		}
	}
}

// offByOne moves the boundary of a comparison.
var offByOne = map[token.Token]token.Token{
	token.LSS: token.LEQ,
	token.LEQ: token.LSS,
	token.GTR: token.GEQ,
	token.GEQ: token.GTR,
}

// mutantsOf switches off each condition and each statement, and moves each boundary by one.
func mutantsOf(t *testing.T, source string) (mutants []mutant) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, "", source, 0)
	if err != nil {
		t.Fatal(err)
	}
	offset := files.File(file.Pos()).Offset
	text := func(node ast.Node) string { return source[offset(node.Pos()):offset(node.End())] }
	replace := func(node ast.Node, replacement string) {
		mutants = append(mutants, mutant{from: offset(node.Pos()), to: offset(node.End()), replacement: replacement})
	}
	neverTrue := func(condition ast.Expr) { replace(condition, "false && ("+text(condition)+")") }
	dropEach := func(statements []ast.Stmt) {
		for _, statement := range statements {
			if onlyHasEffects(statement) {
				replace(statement, "if false { "+text(statement)+" }")
			}
		}
	}
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.IfStmt:
			neverTrue(node.Cond)
		case *ast.SwitchStmt:
			for _, statement := range node.Body.List {
				clause := statement.(*ast.CaseClause)
				if node.Tag == nil && len(clause.List) == 1 {
					neverTrue(clause.List[0])
				}
			}
		case *ast.BinaryExpr:
			if moved, compares := offByOne[node.Op]; compares {
				replace(node, text(node.X)+" "+moved.String()+" "+text(node.Y))
			}
		case *ast.BlockStmt:
			dropEach(node.List)
		case *ast.CaseClause:
			dropEach(node.Body)
		}
	}
	return mutants
}

// onlyHasEffects reports whether a statement declares nothing and does not steer.
func onlyHasEffects(statement ast.Stmt) bool {
	switch statement := statement.(type) {
	case *ast.AssignStmt:
		return statement.Tok != token.DEFINE
	case *ast.ExprStmt, *ast.IncDecStmt:
		return true
	}
	return false
}
