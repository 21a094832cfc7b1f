package catalog

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/cursor"
	"github.com/meshvault/meshvault/internal/format/record"
)

// Each record reads and writes these rows several times, so they implement kv.QuickReader and kv.QuickWriter.

func readIDs(c *cursor.Cursor) []record.ID { return cursor.List(c, (*record.ID).ReadQuickly) }

func writeIDs(w cursor.Writer, ids []record.ID) cursor.Writer {
	return cursor.AppendList(w, ids, (*record.ID).WriteQuickly)
}

func (s *stored) ReadQuickly(c *cursor.Cursor) {
	c.Fields(10)
	if !c.Null() {
		s.Encoded = c.Slice()
	}
	s.Lives, s.Claims = cursor.List(c, (*life).read), cursor.List(c, (*claim).read)
	s.Listed, s.PendingSeq, s.Arrived, s.Undeleted = c.Bool(), c.Uint64(), c.Uint64(), c.Uint64()
	s.Up, s.Down, s.Covered = readIDs(c), readIDs(c), c.Bool()
}

func (s *stored) WriteQuickly(w cursor.Writer) cursor.Writer {
	const usualRest = 448
	w = slices.Grow(w, len(s.Encoded)+usualRest).Fields(10).Bytes(s.Encoded)
	w = cursor.AppendList(cursor.AppendList(w, s.Lives, (*life).write), s.Claims, (*claim).write)
	w = w.Bool(s.Listed).Uint64(s.PendingSeq).Uint64(s.Arrived).Uint64(s.Undeleted)
	return writeIDs(writeIDs(w, s.Up), s.Down).Bool(s.Covered)
}

func (l *life) read(c *cursor.Cursor) {
	c.Fields(7)
	l.Born.ReadQuickly(c)
	l.Held, l.Successors, l.Since = c.Bool(), readIDs(c), c.Uint64()
	l.Releases = cursor.List(c, func(r *release, c *cursor.Cursor) {
		c.Fields(2)
		r.Site = c.Text()
		r.At.ReadQuickly(c)
	})
	l.Abandoned, l.Barred = c.Bool(), c.Bool()
}

func (l *life) write(w cursor.Writer) cursor.Writer {
	w = writeIDs(l.Born.WriteQuickly(w.Fields(7)).Bool(l.Held), l.Successors).Uint64(l.Since)
	w = cursor.AppendList(w, l.Releases, func(r *release, w cursor.Writer) cursor.Writer { return r.At.WriteQuickly(w.Fields(2).Text(r.Site)) })
	return w.Bool(l.Abandoned).Bool(l.Barred)
}

func (cl *claim) read(c *cursor.Cursor) {
	c.Fields(3)
	cl.Site, cl.Listed = c.Text(), c.Bool()
	cl.Stamp.Read(c)
}

func (cl *claim) write(w cursor.Writer) cursor.Writer {
	return cl.Stamp.At.WriteQuickly(w.Fields(3).Text(cl.Site).Bool(cl.Listed).Fields(2).Uint64(cl.Stamp.Clock))
}

func (sh *shape) WriteQuickly(w cursor.Writer) cursor.Writer {
	w = cursor.AppendList(w.Fields(5).Bool(sh.Trashed).Bool(sh.Listed), sh.Claims, (*claim).write)
	w = cursor.AppendList(w, sh.Damaged, func(site *string, w cursor.Writer) cursor.Writer { return w.Text(*site) })
	return cursor.AppendList(w, sh.Lives, (*life).write)
}

func (t *total) ReadQuickly(c *cursor.Cursor) {
	c.Fields(2)
	t.Snapshots, t.Bytes = c.Int64(), c.Uint64()
}

func (t *total) WriteQuickly(w cursor.Writer) cursor.Writer {
	return w.Fields(2).Int64(t.Snapshots).Uint64(t.Bytes)
}
