package main

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"

	"golang.org/x/tools/go/analysis"
	"golang.org/x/tools/go/types/typeutil"
)

var bareErrors = &analysis.Analyzer{
	Name: "errors",
	Doc: "an error from another package is wrapped with what was being done, " +
		"unless a comment on the return that begins `as it is:` says why not",
	Run: checkErrors,
}

// passedOn lists the packages whose errors need no more words: those that make errors, and the
// rules, whose verdicts reach a client as they are and are compared between nodes.
var passedOn = []string{"errors", "fmt", "cmp", "context", "/protocol", "/internal/rules/"}

func checkErrors(pass *analysis.Pass) (any, error) {
	excused := excusedLines(pass)
	// Nodes are visited in the order of the source, so this holds the latest call above each return.
	origins := map[types.Object]*types.Func{}
	inspect(pass, func(node, _ ast.Node) {
		switch node := node.(type) {
		case *ast.AssignStmt:
			target, isVariable := node.Lhs[len(node.Lhs)-1].(*ast.Ident)
			if isVariable {
				origins[pass.TypesInfo.ObjectOf(target)] = calleeOf(pass.TypesInfo, node.Rhs[len(node.Rhs)-1])
			}
		case *ast.ReturnStmt:
			if len(node.Results) == 0 || inTest(pass, node) || excused[lineOf(pass, node.Pos())] {
				return
			}
			result, isVariable := node.Results[len(node.Results)-1].(*ast.Ident)
			if !isVariable || !types.Identical(pass.TypesInfo.TypeOf(result), types.Universe.Lookup("error").Type()) {
				return
			}
			origin := origins[pass.TypesInfo.ObjectOf(result)]
			if origin != nil && needsContext(pass.Pkg, origin.Pkg()) {
				report(pass, node, "say what was being done when "+origin.Name()+" failed")
			}
		}
	})
	return nil, nil
}

func calleeOf(info *types.Info, expression ast.Expr) *types.Func {
	call, isCall := expression.(*ast.CallExpr)
	if !isCall {
		return nil
	}
	function, _ := typeutil.Callee(info, call).(*types.Func)
	return function
}

func needsContext(caller, callee *types.Package) bool {
	if callee == nil || callee == caller {
		return false
	}
	return !slices.ContainsFunc(passedOn, func(path string) bool {
		return callee.Path() == path || path[0] == '/' && strings.Contains(callee.Path(), path)
	})
}

type line struct {
	file   string
	number int
}

func lineOf(pass *analysis.Pass, position token.Pos) line {
	resolved := pass.Fset.Position(position)
	return line{file: resolved.Filename, number: resolved.Line}
}

func excusedLines(pass *analysis.Pass) map[line]bool {
	excused := map[line]bool{}
	for _, file := range pass.Files {
		for _, comment := range file.Comments {
			if strings.HasPrefix(comment.Text(), "as it is: ") {
				excused[lineOf(pass, comment.Pos())] = true
			}
		}
	}
	return excused
}
