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

// HeardEarlierRenames returns false here.
func (*RenameWatcher) HeardEarlierRenames(uint64) bool { return false }

// WasUnlinked returns false here.
func (*RenameWatcher) WasUnlinked(Link) bool { return false }

// WasRefilled returns false here.
func (*RenameWatcher) WasRefilled(Link) bool { return false }

// HearsReadsIn returns false here.
func (*RenameWatcher) HearsReadsIn(uint64) bool { return false }

// MayHaveBeenRead returns true here.
func (*RenameWatcher) MayHaveBeenRead(Link) bool { return true }

// FirstEndedUnread returns false here.
func (*RenameWatcher) FirstEndedUnread(Link) bool { return false }

// WasDeleted returns false here.
func (*RenameWatcher) WasDeleted(uint64) bool { return false }

// Overflows returns zero here.
func (*RenameWatcher) Overflows() int { return 0 }

// Close does nothing here.
func (*RenameWatcher) Close() {}
