//go:build !linux

package seed

import "os"

// uncached gets past the page cache only on Linux.
type uncached struct{ *os.File }
