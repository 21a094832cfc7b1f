//go:build !linux

package inuse

import (
	"fmt"
	"os"
	"time"
)

func findUser(string, bool) (string, error) { return "", nil }

// Doubt says why a disk may have a user that neither Check nor a lock would find, or else returns nothing.
func Doubt(string) string { return "only Linux tells who else uses it" }

// WhoHasOpen finds no process but on Linux.
func WhoHasOpen(...string) (Process, bool) { return Process{}, false }

// Version returns a text that differs after a write to a file, and when that last changed.
func Version(path string) (string, time.Time, error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", time.Time{}, err
	}
	return fmt.Sprint(info.Size(), info.ModTime().UnixNano()), info.ModTime(), nil
}

func usersOfDisks() map[[2]uint64]string { return nil }

func lockedInodes() map[uint64][]uint64 { return nil }

func hasEmulatorsLock(func() (*os.File, error)) bool { return false }

// Writers finds none outside Linux.
func Writers(string) int { return 0 }
