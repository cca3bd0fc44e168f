//go:build !linux

package api

func boundBackoff(uintptr) {}
