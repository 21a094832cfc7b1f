package members

import (
	"bytes"

	"github.com/meshvault/meshvault/internal/format/cursor"
)

// ReadQuickly implements kv.QuickReader. A site's key is read for each of its records.
func (m *Standing) ReadQuickly(c *cursor.Cursor) {
	c.Fields(3)
	c.Fields(3)
	m.Site.Name = c.Text()
	m.Site.Nodes = cursor.List(c, func(addr *string, c *cursor.Cursor) { *addr = c.Text() })
	if !c.Null() {
		m.Site.Key = bytes.Clone(c.Slice())
	}
	m.Retired = c.Bool()
	m.Changed.Read(c)
}
