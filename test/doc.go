// Package test checks Kestrel's promises on clusters of real processes, through
// the public client and the command line alone.
//
// Blocks are short and the deadline is the least allowed, but every depth is the
// real one. Assertions are about heights and outcomes, never about speed. Any
// node that crashes fails its test, and a failed test prints the end of each log.
package test
