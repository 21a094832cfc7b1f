package ledger

import "github.com/meshvault/meshvault/internal/format/cursor"

// ReadQuickly implements kv.QuickReader.
func (h *Head) ReadQuickly(c *cursor.Cursor) {
	c.Fields(5)
	h.Site, h.Seq = c.Text(), c.Uint64()
	c.Bytes(h.Hash[:])
	h.Arrival, h.Closed = c.Uint64(), c.Bool()
}

// WriteQuickly implements kv.QuickWriter.
func (h *Head) WriteQuickly(w cursor.Writer) cursor.Writer {
	return w.Fields(5).Text(h.Site).Uint64(h.Seq).Bytes(h.Hash[:]).Uint64(h.Arrival).Bool(h.Closed)
}

// Read reads a stamp.
func (s *Stamp) Read(c *cursor.Cursor) {
	c.Fields(2)
	s.Clock = c.Uint64()
	s.At.ReadQuickly(c)
}
