//go:build !linux

package shard

import (
	"errors"
	"io/fs"
	"time"
)

// events exist only on Linux. Elsewhere every review looks at every file's time.
type events struct{}

func openEvents([]string) (*events, error) { return nil, errors.ErrUnsupported }

func (*events) close() {}

func (*events) read(func([]byte)) bool { return false }

func changeTime(info fs.FileInfo) time.Time { return info.ModTime() }
