package manifest

import (
	"encoding/binary"

	"github.com/meshvault/meshvault/internal/format/fields"
)

// tagDisk holds a DiskNote. Few entries have one, so it stays encoded in Entry.Extra.
const tagDisk = 10 // turn:uv slice_offset:uv slice_size:uv

// DiskNote is what a backup records about a virtual machine's disk.
type DiskNote struct {
	// Turn counts the backups since the disk was last read whole. It says which part the next one verifies.
	Turn uint64
	// SliceOffset and SliceSize say which part of its file or device the disk had. SliceSize is zero if it had all.
	SliceOffset, SliceSize uint64
}

// DiskNote returns the zero note for an entry that has none.
func (e *Entry) DiskNote() DiskNote {
	for list := (fields.Reader{Rest: []byte(e.Extra)}); list.More(); {
		if tag, value := list.Uvarint(), (fields.Reader{Rest: list.Counted()}); tag == tagDisk {
			if n := (DiskNote{value.Uvarint(), value.Uvarint(), value.Uvarint()}); !value.Bad {
				return n
			}
		}
	}
	return DiskNote{}
}

// SetDiskNote is for a new entry, which has no Extra fields.
func (e *Entry) SetDiskNote(n DiskNote) {
	if n != (DiskNote{}) {
		value := binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(nil, n.Turn), n.SliceOffset), n.SliceSize)
		e.Extra = string(appendField(nil, tagDisk, string(value)))
	}
}
