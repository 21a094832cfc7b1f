//go:build !linux

package shard

import (
	"errors"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func setDirect(vfs.File, bool) bool { return false }

func readNoMore(vfs.File) {}

func inCache(vfs.File, int64, int64) bool { return false }

func writeParts(vfs.File, [][]byte, int64) (bool, error) { return false, nil }

func useHugePages([]byte) {}

func makeNamelessFile(string) error { return errors.ErrUnsupported }

func punch(vfs.File, int64, int64) error { return errors.ErrUnsupported }

func changeTime(info fs.FileInfo) time.Time { return info.ModTime() }

func inode(fs.FileInfo) [2]uint64 { return [2]uint64{} }

type events struct{}

func openEvents() (*events, error) { return nil, errors.ErrUnsupported }

func (*events) add(string) error { return errors.ErrUnsupported }

func (*events) close() {}

func (*events) read(func(file string, certain bool)) bool { return false }
