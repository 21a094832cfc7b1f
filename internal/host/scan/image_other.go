//go:build !linux

package scan

// Images tells which files lie in a read-only image, which only Linux does.
type Images struct{}

// Edition returns zero.
func (*Images) Edition(*File, string, *Info) uint64 { return 0 }
