package main

import (
	"go/ast"
	"go/types"

	"golang.org/x/tools/go/analysis"
)

var literals = &analysis.Analyzer{
	Name: "literals",
	Doc:  "a struct literal of three or more fields names them, except in the tables of tests",
	Run:  checkLiterals,
}

func checkLiterals(pass *analysis.Pass) (any, error) {
	inspect(pass, func(node, _ ast.Node) {
		literal, isLiteral := node.(*ast.CompositeLit)
		if !isLiteral || len(literal.Elts) < 3 || inTest(pass, node) {
			return
		}
		if _, named := literal.Elts[0].(*ast.KeyValueExpr); named {
			return
		}
		literalType := pass.TypesInfo.TypeOf(literal).Underlying()
		if pointer, isPointer := literalType.(*types.Pointer); isPointer {
			literalType = pointer.Elem().Underlying()
		}
		fields, isStruct := literalType.(*types.Struct)
		if !isStruct {
			return
		}
		var edits []analysis.TextEdit
		for i, value := range literal.Elts {
			edits = append(edits, analysis.TextEdit{Pos: value.Pos(), End: value.Pos(), NewText: []byte(fields.Field(i).Name() + ": ")})
		}
		report(pass, node, "name these fields", edits...)
	})
	return nil, nil
}
