//go:build !linux

package vfsutil

import "io/fs"

// SpaceOf returns what a file takes on its disk. Only on Linux is space allocated beyond a file's end.
func SpaceOf(info fs.FileInfo) int64 { return info.Size() }
