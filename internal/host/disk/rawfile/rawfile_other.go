//go:build !linux

package rawfile

import "errors"

const tellsDeviceSize = false

// Punch makes a stretch a hole, on Linux.
func (File) Punch(_, _ int64) error { return errors.ErrUnsupported }

func (File) dropCache() error { return nil }
