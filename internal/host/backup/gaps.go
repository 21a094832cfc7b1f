package backup

import (
	"errors"

	"github.com/meshvault/meshvault/internal/format/record"
)

// gapError keeps an entry from being saved, for a cause that the sites are told.
type gapError struct {
	cause record.Gap
	text  string
}

func (e gapError) Error() string { return e.text }

func (c *Counts) noteGap(err error) {
	if gap, ok := errors.AsType[gapError](err); ok {
		c.gaps.Store(gap.cause, true)
	}
}

// Gaps returns the snapshot's record.NoteGaps.
func (c *Counts) Gaps() string {
	var causes []string
	for cause := range c.gaps.Range {
		causes = append(causes, string(cause.(record.Gap)))
	}
	return record.KnownGaps(causes...)
}
