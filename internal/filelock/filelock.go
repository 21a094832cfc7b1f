// Package filelock keeps two writers out of one file or folder of a host.
package filelock

import "os"

// ErrLocked says that someone else has the lock.
const ErrLocked = errLocked

// Try locks a file that is open for writing, until that is closed. It does not wait.
func Try(f *os.File) error { return lock(f) }
