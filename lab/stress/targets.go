//go:build linux

package main

import (
	"fmt"
	"strconv"
	"strings"
)

// row is a case with its flags, and what every run of it should reach.
type row struct {
	command string
	targets []target
}

// target bounds one figure of a run's last line.
type target struct {
	figure  string
	limit   float64
	atLeast bool
}

func most(figure string, limit float64) target { return target{figure: figure, limit: limit} }
func least(figure string, limit float64) target {
	return target{figure: figure, limit: limit, atLeast: true}
}

// longest needs a second target, since that figure leaves out the taps that were never confirmed.
func longest(limit float64) []target { return []target{most("longest", limit), most("over500", 0)} }

var underOverload = []target{least("served%", 90), least("busy%", 95), most("charged%", 0.1), most("slow_for", 2)}

const busySites = "-rate 30000 -site-trip 15ms "

var rows = []row{
	{"site-2gw", longest(350)},
	{"site-2gw-drift", longest(350)},
	{"site-d3", []target{most("ready", 3)}},
	{"site-d3-base", []target{most("ready", 3)}},
	{busySites + "site-2gw", longest(350)},
	{busySites + "site-2gw-drift", longest(350)},
	{busySites + "site-d3", []target{most("ready", 3)}},
	{busySites + "site-d3-base", []target{most("ready", 3)}},
	{"gateway-kill", longest(100)},
	{"gateway-pause", longest(100)},
	{"gateway-cut", longest(100)},
	{"leader-kill", longest(221)},
	{"leader-pause", longest(221)},
	{"leader-cut", longest(221)},
	{"rolling", longest(183)},
	{"leader-starved", []target{most("p99", 100), most("over500", 0)}},
	{"leader-loss-2", []target{most("p99", 100), most("over500", 0)}},
	{"gate-loss-1", []target{most("p99", 40)}},
	{"gate-loss-5", []target{most("p99", 120)}},
	{"-gate-trip 40ms gate-loss-5", []target{most("over500%", 0.02)}},
	{"-gate-trip 80ms -patience 400ms gate-loss-1", []target{most("p99", 200)}},
	{"-gate-trip 80ms -patience 400ms gate-loss-5", []target{most("over500%", 0.1)}},
	{"-gate-trip 80ms gate-gap", []target{most("charged%", 1)}},
	{"-times 2 overload", underOverload},
	{"-times 3 overload", underOverload},
	{"-times 5 overload", underOverload},
	{"-times 10 overload", underOverload},
	{"-times 10 backlog", []target{least("riders%", 99), least("collected%", 100)}},
	{"-gates 20000 -workers 3 storm", []target{most("slow_for", 30)}},
	{"all-restart", []target{most("slow_for", 5)}},
}

// figureOf returns one figure of a run's last line, or "?" if the run did not get so far.
func figureOf(line, name string) string {
	for field := range strings.FieldsSeq(line) {
		if value, found := strings.CutPrefix(field, name+"="); found {
			return value
		}
	}
	return "?"
}

func (t target) metBy(line string) bool {
	value, err := strconv.ParseFloat(figureOf(line, t.figure), 64)
	return err == nil && figureOf(line, "ok") == "true" && (value == t.limit || value > t.limit == t.atLeast)
}

func (t target) String() string {
	if t.atLeast {
		return fmt.Sprintf("%s ≥ %v", t.figure, t.limit)
	}
	return fmt.Sprintf("%s ≤ %v", t.figure, t.limit)
}

// judge takes the last line of each run, and returns the row's line of the table. One run that misses is a miss.
func (r *row) judge(lines []string) string {
	each := func(name string) string {
		var values []string
		for _, line := range lines {
			values = append(values, figureOf(line, name))
		}
		return strings.Join(values, ", ")
	}
	verdict := "met"
	var targets, figures []string
	for _, t := range r.targets {
		targets = append(targets, t.String())
		figures = append(figures, each(t.figure))
		for _, line := range lines {
			if !t.metBy(line) {
				verdict = "missed"
			}
		}
	}
	switch {
	case len(lines) == 0:
		verdict = "not run"
	case strings.Contains(each("ok"), "false"):
		verdict = "NOT OK"
	}
	return fmt.Sprintf("| `%s` | %s | %s | %s | %s |", r.command, strings.Join(targets, "; "), strings.Join(figures, "; "), each("late"), verdict)
}
