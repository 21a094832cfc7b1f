package bucket

import (
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/s3/s3err"
)

// ETags is the value of If-Match or If-None-Match: a star, or ETags between commas, with or without quotes. Empty is no condition.
type ETags string

func (list ETags) match(etag string) bool {
	for item := range strings.SplitSeq(string(list), ",") {
		if item = strings.TrimSpace(item); item == "*" || strings.Trim(item, `"`) == etag {
			return true
		}
	}
	return false
}

func (list ETags) matchWeakly(etag string) bool {
	return ETags(strings.ReplaceAll(string(list), `W/"`, `"`)).match(etag)
}

// WriteCondition is what a write demands of the key's current version.
type WriteCondition struct {
	IfMatch, IfNoneMatch ETags
}

func (c WriteCondition) check(newest *Version) error {
	exists := newest != nil && !newest.DeleteMarker
	switch {
	case c.IfMatch != "" && !exists:
		return s3err.NoSuchKey
	case c.IfMatch != "" && !c.IfMatch.match(newest.ETag), c.IfNoneMatch != "" && exists && c.IfNoneMatch.matchWeakly(newest.ETag):
		return s3err.PreconditionFailed
	}
	return nil
}

// ReadCondition is what a read or a copy demands of the version that it reads. A zero field is no condition.
type ReadCondition struct {
	IfMatch, IfNoneMatch               ETags
	IfUnmodifiedSince, IfModifiedSince time.Time
}

// Check returns s3err.PreconditionFailed, s3err.NotModified or nil. As in RFC 9110, a condition on the ETag overrides its counterpart on the time.
func (c ReadCondition) Check(v Version) error {
	switch {
	case c.IfMatch != "" && !c.IfMatch.match(v.ETag),
		c.IfMatch == "" && !c.IfUnmodifiedSince.IsZero() && v.changedSince(c.IfUnmodifiedSince):
		return s3err.PreconditionFailed
	case c.IfNoneMatch != "" && c.IfNoneMatch.matchWeakly(v.ETag),
		c.IfNoneMatch == "" && !c.IfModifiedSince.IsZero() && !v.changedSince(c.IfModifiedSince):
		return s3err.NotModified
	}
	return nil
}

// changedSince reports whether a reader's date may be that of another object. After a revert or a long
// upload, the key has had one with a date between the version's own and its write.
func (v Version) changedSince(date time.Time) bool {
	return v.Modified.After(date) && !v.LastModified().Equal(date)
}
