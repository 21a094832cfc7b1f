//go:build !linux

package scan

// IsSubvolumeStub is false, since only Linux has btrfs.
func (f *File) IsSubvolumeStub(*Info) bool { return false }
