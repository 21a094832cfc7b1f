//go:build !linux

package scan

// Subtree is empty, since only Linux tells.
func Subtree(string) string { return "" }
