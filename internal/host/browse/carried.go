package browse

import (
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/text"
)

// DescribeCarry tells a user what the mark on an entry means.
func DescribeCarry(c *manifest.Carry) string {
	s := "it is an old copy from " + text.Time(c.LastRead.Time()) + ", since the backup could not read it"
	if c.Why != "" {
		s += ": " + c.Why
	}
	return s
}
