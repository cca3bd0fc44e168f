package main

import (
	"go/ast"
	"go/token"
	"slices"

	"golang.org/x/tools/go/analysis"
)

var headers = &analysis.Analyzer{
	Name: "headers",
	Doc:  "an if or a switch may begin by setting variables, but not with a bare call or by changing a field",
	Run:  checkHeaders,
}

func checkHeaders(pass *analysis.Pass) (any, error) {
	inspect(pass, func(node, parent ast.Node) {
		var keyword string
		var first ast.Stmt
		var rest token.Pos
		switch statement := node.(type) {
		case *ast.IfStmt:
			keyword = "if"
			first = statement.Init
			rest = statement.Cond.Pos()
		case *ast.SwitchStmt:
			keyword = "switch"
			first = statement.Init
			rest = statement.Body.Pos()
			if statement.Tag != nil {
				rest = statement.Tag.Pos()
			}
		}
		if first == nil || !hidesWork(first) {
			return
		}
		const message = "this header hides work: give it a line of its own"
		if !listsStatements(parent) {
			report(pass, first, message)
			return
		}
		hoisted := source(pass, first) + "\n" + keyword + " "
		report(pass, first, message, analysis.TextEdit{Pos: node.Pos(), End: rest, NewText: []byte(hoisted)})
	})
	return nil, nil
}

func hidesWork(statement ast.Stmt) bool {
	assignment, assigns := statement.(*ast.AssignStmt)
	if !assigns {
		return true
	}
	if assignment.Tok != token.DEFINE && assignment.Tok != token.ASSIGN {
		return true
	}
	return slices.ContainsFunc(assignment.Lhs, func(target ast.Expr) bool {
		_, isVariable := target.(*ast.Ident)
		return !isVariable
	})
}
