//go:build !linux

package scan

// RenameWatcher hears nothing outside Linux.
type RenameWatcher struct{ ByFolder bool }

// Watch returns zero here.
func (*RenameWatcher) Watch(*File, *Info, bool) (number uint64, moved bool) { return 0, false }

// HearsAllIn returns false here.
func (*RenameWatcher) HearsAllIn(*File) bool { return false }

// Drain does nothing here.
func (*RenameWatcher) Drain(func(Rename)) {}

// WasVacated returns false here.
func (*RenameWatcher) WasVacated(Link) bool { return false }

// WasCreated returns false here.
func (*RenameWatcher) WasCreated(Link) bool { return false }

// WasDeleted returns false here.
func (*RenameWatcher) WasDeleted(uint64) bool { return false }

// Overflows returns zero here.
func (*RenameWatcher) Overflows() int { return 0 }

// Close does nothing here.
func (*RenameWatcher) Close() {}
