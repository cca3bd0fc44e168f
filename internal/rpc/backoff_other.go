//go:build !linux

package rpc

func boundBackoff(uintptr) {}

func expectBursts(uintptr) {}
