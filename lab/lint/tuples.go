package main

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"

	"golang.org/x/tools/go/analysis"
)

var tuples = &analysis.Analyzer{
	Name: "tuples",
	Doc:  "a line assigns one value, unless it is a swap, a call's results, or the declarations of a header",
	Run:  checkTuples,
}

func checkTuples(pass *analysis.Pass) (any, error) {
	inspect(pass, func(node, parent ast.Node) {
		assignment, assigns := node.(*ast.AssignStmt)
		if !assigns || len(assignment.Rhs) < 2 || isSwap(assignment) {
			return
		}
		const message = "assign one value a line"
		if !listsStatements(parent) {
			if assignment.Tok != token.DEFINE {
				report(pass, node, message)
			}
			return
		}
		if !canSplit(pass.TypesInfo, assignment) {
			report(pass, node, message+", and mind the order")
			return
		}
		var lines []string
		for i, target := range assignment.Lhs {
			operator := " = "
			if declares(pass.TypesInfo, target) {
				operator = " := "
			}
			lines = append(lines, source(pass, target)+operator+source(pass, assignment.Rhs[i]))
		}
		report(pass, node, message, analysis.TextEdit{Pos: node.Pos(), End: node.End(), NewText: []byte(strings.Join(lines, "\n"))})
	})
	return nil, nil
}

func isSwap(assignment *ast.AssignStmt) bool {
	return len(assignment.Rhs) == 2 &&
		types.ExprString(assignment.Lhs[0]) == types.ExprString(assignment.Rhs[1]) &&
		types.ExprString(assignment.Lhs[1]) == types.ExprString(assignment.Rhs[0])
}

func declares(info *types.Info, target ast.Expr) bool {
	name, isName := target.(*ast.Ident)
	return isName && name.Name != "_" && info.Defs[name] != nil
}

// canSplit reports whether it is certain that nothing later in an assignment sees an earlier target change.
func canSplit(info *types.Info, assignment *ast.AssignStmt) bool {
	for i, target := range assignment.Lhs {
		for _, later := range slices.Concat(assignment.Lhs[i+1:], assignment.Rhs[i+1:]) {
			if mayRead(info, later, target) {
				return false
			}
		}
	}
	return true
}

// mayRead errs towards yes. It goes by names, so that an alias with the same field counts too.
func mayRead(info *types.Info, expression, target ast.Expr) bool {
	name, root := namesOf(target)
	found := name == ""
	ast.PreorderStack(expression, nil, func(node ast.Node, stack []ast.Node) bool {
		switch node := node.(type) {
		case *ast.Ident:
			selected := false
			if len(stack) > 0 {
				_, selected = stack[len(stack)-1].(*ast.SelectorExpr)
			}
			found = found || node.Name == name || node.Name == root && !selected
		case *ast.SelectorExpr:
			found = found || encloses(node, stack, target)
		case *ast.CallExpr:
			found = found || !declares(info, target) && !isHarmless(info, node)
		}
		return !found
	})
	return found
}

// encloses reports whether a whole value is read, of which target is a part.
func encloses(value *ast.SelectorExpr, stack []ast.Node, target ast.Expr) bool {
	if len(stack) > 0 {
		if _, selected := stack[len(stack)-1].(*ast.SelectorExpr); selected {
			return false
		}
	}
	return strings.HasPrefix(types.ExprString(target), types.ExprString(value)+".")
}

// namesOf returns the variable or field that a target changes, and the variable by which it is reached.
func namesOf(target ast.Expr) (name, root string) {
	switch target := target.(type) {
	case *ast.Ident:
		return target.Name, target.Name
	case *ast.SelectorExpr:
		_, root = namesOf(target.X)
		return target.Sel.Name, root
	case *ast.IndexExpr:
		return namesOf(target.X)
	}
	return "", ""
}

// isHarmless reports whether a call reads nothing of ours but its arguments.
func isHarmless(info *types.Info, call *ast.CallExpr) bool {
	callee := info.Types[call.Fun]
	return callee.IsType() || callee.IsBuiltin() || types.ExprString(call.Fun) == "time.Now"
}
