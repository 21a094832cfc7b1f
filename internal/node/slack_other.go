//go:build !linux

package node

func loosenTimers() {}
