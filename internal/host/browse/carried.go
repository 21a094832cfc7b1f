package browse

import (
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/text"
)

// Torn tells a user what it means that an entry is Changed.
const Torn = "it changed while it was backed up"

// DescribeCarry tells a user what the mark on an entry means.
func DescribeCarry(c *manifest.Carry) string {
	s := "it is an old copy from " + text.Time(c.LastRead.Time()) + ", since the backup could not read it"
	if c.Why != "" {
		s += ": " + c.Why
	}
	return s
}
