//go:build !linux

package chattr

import "errors"

// Get returns zero: only Linux has these flags.
func Get(int) uint32 { return settable(0) }

// Change fails: only Linux has these flags.
func Change(int, uint32, uint32) error { return errors.ErrUnsupported }
