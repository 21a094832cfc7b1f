package vfsutil

import (
	"io/fs"
	"syscall"
)

// SpaceOf returns what a file takes on its disk, with what is allocated beyond its end.
func SpaceOf(info fs.FileInfo) int64 {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return stat.Blocks * 512
	}
	return info.Size()
}
