//go:build unix

package disk

import "syscall"

// makePrivate closes the files that the process makes to other users, until undo is called.
func makePrivate() (undo func()) {
	old := syscall.Umask(0o077)
	return func() { syscall.Umask(old) }
}
