package content

import "github.com/meshvault/meshvault/internal/s3/bucket"

// Similar returns the version from which size bytes for a place most likely derive, and the offset in it at which they should begin.
func Similar(state bucket.State, at bucket.Place, size int64) (v bucket.Version, offset int64, ok bool) {
	for v, err := range state.Versions(at.Key, "") {
		return v, offsetOf(v, at.Part, size), err == nil && v.Key == at.Key && v.Size > 0
	}
	return v, 0, false
}

// offsetOf returns where a part of that number and size would begin in v. A client cuts an object as it did the last.
func offsetOf(v bucket.Version, part int, size int64) int64 {
	if offset, _, err := v.PartRange(max(part, 1)); err == nil {
		return offset
	}
	return min(int64(part-1)*size, v.Size)
}
