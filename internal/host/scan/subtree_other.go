//go:build !linux

package scan

// Subtree is empty, since only Linux tells.
func (*MountTable) Subtree(string) string { return "" }

// MountTable has nothing to remember here.
type MountTable struct{}

// DiskMounts returns none, since only Linux tells.
func DiskMounts() []string { return nil }
