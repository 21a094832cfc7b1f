package kv

import (
	"github.com/meshvault/meshvault/internal/format/cursor"
	"github.com/meshvault/meshvault/internal/version"
)

// The library's encoding is the definition of every stored value. A type that is read or written for each
// record may also do that by hand, to the same bytes. Its test must call cursortest.Compare.

// QuickReader is a value that Decode first lets read itself. If that fails, the library decodes it.
type QuickReader interface{ ReadQuickly(*cursor.Cursor) }

// QuickWriter is a value that Encode lets write itself.
type QuickWriter interface {
	WriteQuickly(cursor.Writer) cursor.Writer
}

// quickRoom is enough for most small values.
const quickRoom = 64

func readQuickly(value []byte, into any) bool {
	c := cursor.New(value)
	switch v := into.(type) {
	case *uint64:
		*v = c.Uint64()
	case *version.Format:
		*v = version.Format(c.Uint32())
	case QuickReader:
		escaping := c
		v.ReadQuickly(&escaping)
		c = escaping
	default:
		return false
	}
	return c.Err() == nil
}
