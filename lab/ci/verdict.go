package main

import (
	"math"
	"regexp"
	"strconv"
	"strings"
)

type verdict string

const (
	passed verdict = "passed"
	// skipped is for a test of something that this system, kernel or processor does not have.
	skipped verdict = "skipped"

	failed   verdict = "failed"
	timedOut verdict = "timed out"
	noResult verdict = "gave no result"
	noExcuse verdict = "skipped itself"
)

func (v verdict) isGood() bool { return v == passed || v == skipped }

// showing is what became of a test that is expected to fail.
type showing string

const (
	stillFails showing = "still fails"
	passesNow  showing = "PASSED, though it is marked as failing"
	notRun     showing = "DID NOT RUN: it skipped itself, or gave no result"
)

func (v verdict) ofKnownBug() showing {
	switch v {
	case failed, timedOut:
		return stillFails
	case passed:
		return passesNow
	default:
		return notRun
	}
}

var lacking = regexp.MustCompile(`(?m)^\s+\w+\.go:\d+: this (system|kernel|processor) `)

// judgeGo reads what a test program printed under -test.v.
func judgeGo(test, output string) verdict {
	skips := strings.Count(output, "--- SKIP: ")
	switch {
	case skips > len(lacking.FindAllString(output, -1)):
		return noExcuse
	case strings.Contains(output, "--- PASS: "+test+" ("):
		return passed
	case strings.Contains(output, "--- SKIP: "+test+" ("):
		return skipped
	}
	return noResult
}

const anyNumber = math.MaxInt

var totals = regexp.MustCompile(`(?m)^# pass (\d+)\n# fail 0\n# cancelled 0\n# skipped (\d+)\n# todo 0\n`)

// judgePages reads what Node's runner printed for a file, in which so many tests may be skipped.
func judgePages(output string, maySkip int) verdict {
	counts := totals.FindStringSubmatch(output)
	if counts == nil || counts[1] == "0" {
		return noResult
	}
	if skips, _ := strconv.Atoi(counts[2]); skips > maySkip {
		return noExcuse
	}
	return passed
}
