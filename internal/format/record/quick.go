package record

import (
	"bytes"

	"github.com/meshvault/meshvault/internal/format/cursor"
)

// A site that catches up reads millions of snapshots and records. Those of the usual forms are read by hand.
// Anything else, and every fault, is left to the library, which so defines what is valid. See journal/cheaper-records.md.

// ReadQuickly reads an ID.
func (id *ID) ReadQuickly(c *cursor.Cursor) { c.Bytes(id[:]) }

// WriteQuickly writes an ID.
func (id *ID) WriteQuickly(w cursor.Writer) cursor.Writer { return w.Bytes(id[:]) }

// ReadQuickly reads a position.
func (d *Dot) ReadQuickly(c *cursor.Cursor) {
	c.Fields(2)
	d.Log, d.Seq = Log(c.Uint64()), c.Uint64()
}

// WriteQuickly writes a position.
func (d *Dot) WriteQuickly(w cursor.Writer) cursor.Writer {
	return w.Fields(2).Uint64(uint64(d.Log)).Uint64(d.Seq)
}

// readKeys reads a map whose keys are rising numbers. It calls read for the value of each.
func readKeys(c *cursor.Cursor, read func(key uint64)) {
	least := uint64(0)
	for range c.Map() {
		key := c.Uint64()
		c.Require(key >= least)
		read(key)
		least = key + 1
	}
}

func readIDs(c *cursor.Cursor) []ID { return cursor.List(c, (*ID).ReadQuickly) }

func readBytes(into *[]byte, c *cursor.Cursor) {
	if !c.Null() {
		*into = bytes.Clone(c.Slice())
	}
}

func readByte(c *cursor.Cursor) uint8 {
	n := c.Uint64()
	c.Require(n>>8 == 0)
	return uint8(n)
}

func decodeSnapshotMap(data []byte) (m snapshotMap, err error) {
	c := cursor.New(data)
	if m.read(&c); c.Err() == nil {
		return m, nil
	}
	var other snapshotMap
	err = decoding.Unmarshal(data, &other)
	return other, err
}

func (m *snapshotMap) read(c *cursor.Cursor) {
	readKeys(c, func(key uint64) {
		switch key {
		case 0:
			m.Version = c.Uint64()
		case 1:
			m.Host = c.Text()
		case 2:
			m.Dataset = c.Text()
		case 3:
			m.Origin = c.Text()
		case 4:
			m.Seconds = c.Int64()
		case 5:
			m.Nanos = c.Uint32()
		case 6:
			m.Order = c.Uint64()
		case 7:
			m.Parents = readIDs(c)
		case 8:
			c.Bytes(m.Root[:])
		case 9:
			c.Bytes(m.Key[:])
		case 10:
			m.Paths = cursor.List(c, readBytes)
		case 11:
			m.Tags = cursor.List(c, func(tag *string, c *cursor.Cursor) { *tag = c.Text() })
		case 12:
			m.Files = c.Uint64()
		case 13:
			m.Bytes = c.Uint64()
		case 14:
			m.Omitted = c.Uint64()
		case 15:
			m.Changed = c.Uint64()
		case 16:
			c.Bytes(m.MadeBy[:])
		case 17:
			m.Passed = readIDs(c)
		case 18:
			m.Began = c.Uint64()
		case 19:
			m.Private = c.Bool()
		case 22:
			m.Dropped = c.Uint64()
		case 23:
			m.Kind = c.Text()
		case 24:
			m.LockedUntil = c.Int64()
		case 26:
			m.Busy = c.Bool()
		case 27:
			m.Unread = c.Uint64()
		case 28:
			m.Recipe = c.Uint64()
		case 29:
			m.Machine = c.Uint64()
		case 30:
			readBytes(&m.Followed, c)
		case 32:
			m.Started = c.Int64()
		case 33:
			m.Previous = c.Int64()
		case 34:
			m.Stamp.read(c)
		default:
			c.Require(false)
		}
	})
}

// DatasetOf returns the Host and the Dataset of a snapshot that DecodeSnapshot accepts, and decodes no more than it must.
func DatasetOf(data []byte) (host, dataset string) {
	c := cursor.New(data)
	if c.Map() > 3 && c.Uint64() == 0 && c.Uint64() == snapshotVersion && c.Uint64() == 1 {
		if host = c.Text(); c.Uint64() == 2 {
			return host, c.Text()
		}
	}
	s := must(DecodeSnapshot(data))
	return s.Host, s.Dataset
}

func decodeRecord(content []byte) (*Record, error) {
	r, c := new(Record), cursor.New(content)
	if r.read(&c); c.Err() == nil {
		return r, nil
	}
	*r = Record{}
	return r, decoding.Unmarshal(content, r)
}

func (r *Record) read(c *cursor.Cursor) {
	c.Fields(6)
	r.Version, r.Site = readByte(c), c.Text()
	r.At.ReadQuickly(c)
	r.Clock = c.Uint64()
	c.Bytes(r.Prev[:])
	readKeys(c, func(key uint64) {
		switch b := &r.Body; key {
		case 1:
			readBytes(&b.Commit, c)
		case 2:
			b.Listed = readIDs(c)
		case 16:
			c.Fields(2)
			b.Added = &Added{Stored: c.Uint64(), Wire: c.Uint64()}
		case 20:
			b.Verdicts = cursor.List(c, func(j *Judgement, c *cursor.Cursor) {
				c.Fields(2)
				j.ID.ReadQuickly(c)
				j.Verdict.ReadQuickly(c)
			})
		case 26:
			b.Ran = c.Uint32()
		default:
			c.Require(false)
		}
	})
}

// ReadQuickly reads a verdict that keeps no snapshot.
func (v *Verdict) ReadQuickly(c *cursor.Cursor) {
	readKeys(c, func(key uint64) {
		switch key {
		case 1:
			v.Judged = c.Bool()
		case 2:
			v.Flaws = Flaws(readByte(c))
		case 3:
			v.Compared = readIDs(c)
		case 5:
			v.Follows = c.Int64()
		case 6:
			v.Backups = c.Uint32()
		case 7:
			c.Fields(2)
			readBytes(&v.Renewed[0], c)
			readBytes(&v.Renewed[1], c)
		case 8:
			v.Round = c.Uint32()
		case 9:
			v.Basis = cursor.List(c, func(digest *uint64, c *cursor.Cursor) { *digest = c.Uint64() })
		default:
			c.Require(false)
		}
	})
}
