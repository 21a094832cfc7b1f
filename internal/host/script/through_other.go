//go:build !linux

package script

import "errors"

// Lead is only for Linux.
func Lead([]string) (int, error) { return 1, errors.ErrUnsupported }
