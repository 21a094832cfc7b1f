//go:build !linux

package dirfs

import (
	"errors"
	"os"
)

// CreateUnnamed returns nil: only Linux has files that are in no directory.
func (d *Dir) CreateUnnamed() *os.File { return nil }

// IsQuickUnnamed is false, as there are none.
func (d *Dir) IsQuickUnnamed() bool { return false }

// Adopt fails, as there is nothing to adopt.
func (d *Dir) Adopt(*os.File, string) error { return errors.ErrUnsupported }

// Uncache does nothing: only Linux can be told to forget a file's content.
func (d *Dir) Uncache(string) {}

// Pin returns nil: only Linux can hold on to a file without opening it.
func (d *Dir) Pin(string) *os.File { return nil }

// Announce does nothing: only Linux has locks that belong to an open directory and make nobody wait.
func (d *Dir) Announce(Ticket) {}

// HasOtherWriter is false, as none is announced.
func (d *Dir) HasOtherWriter(Ticket) bool { return false }

// StartSync does nothing: only Linux can begin to write without waiting.
func StartSync(*os.File, int64, int64) {}
