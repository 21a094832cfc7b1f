package table

import (
	"fmt"

	"github.com/meshvault/meshvault/internal/format/cursor"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Glance has the fields of State that waiting goroutines read after every entry.
type Glance struct {
	Log                 record.Log
	Arrived, PendingSeq uint64
}

// GlanceAt reads them, for a tenth of what LoadState costs.
func GlanceAt(r kv.Reader) (g Glance) {
	value, exists := r.Get(StateRow.Key())
	if !exists {
		return g
	}
	c := cursor.New(value)
	for range c.Map() {
		switch string(c.Name()) {
		case "Log":
			g.Log = record.Log(c.Uint64())
		case "Arrived":
			g.Arrived = c.Uint64()
		case "PendingSeq":
			g.PendingSeq = c.Uint64()
		default:
			c.Skip()
		}
	}
	if err := c.Err(); err != nil {
		panic(fmt.Errorf("decode the catalog's counters: %w", err))
	}
	return g
}
