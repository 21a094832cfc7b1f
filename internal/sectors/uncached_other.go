//go:build !linux

package sectors

import "os"

// uncached gets past the page cache only on Linux.
type uncached struct{ *os.File }
