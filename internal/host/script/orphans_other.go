//go:build !linux

package script

import "context"

// BootID is known only on Linux.
func BootID() string { return "" }

// Identify can tell a process from a later one with its ID only on Linux.
func Identify(pid int) Process { return Process{PID: pid} }

// Lives is false, since the ID may be another's.
func (Process) Lives() bool { return false }

// Await has none to wait for.
func (Process) Await(context.Context) error { return nil }

// EndOrphans finds none.
func EndOrphans(int, string) {}
