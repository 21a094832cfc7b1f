package s3

import (
	"regexp"
	"strconv"

	"github.com/meshvault/meshvault/internal/s3/s3err"
)

// byteRange is the two numbers of a Range header. A missing one is -1.
type byteRange struct{ first, last int64 }

var rangeSyntax = regexp.MustCompile(`^bytes=([0-9]*)-([0-9]*)$`)

// parseRange reads one range. HTTP lets a server ignore a header that it cannot serve, but a client might then take the whole object for the range.
func parseRange(header string) (byteRange, error) {
	number := func(digits string) int64 {
		if digits == "" {
			return -1
		}
		n, _ := strconv.ParseInt(digits, 10, 64) // On overflow this is the largest number, which is past the end of any object.
		return n
	}
	if m := rangeSyntax.FindStringSubmatch(header); m != nil {
		if r := (byteRange{number(m[1]), number(m[2])}); r.last >= max(r.first, 0) || r.last < 0 && r.first >= 0 {
			return r, nil
		}
	}
	return byteRange{}, s3err.InvalidArgument.Withf("A request can have one range, in the form bytes=FIRST-LAST.")
}

// within cuts the range to an object's size.
func (r byteRange) within(total int64) (offset, size int64, err error) {
	offset, end := r.first, total
	if r.first < 0 {
		offset = max(total-r.last, 0)
	} else if r.last >= 0 && r.last < total {
		end = r.last + 1
	}
	if offset >= end {
		return 0, 0, s3err.InvalidRange
	}
	return offset, end - offset, nil
}
