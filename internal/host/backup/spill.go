package backup

import (
	"os"
	"sync"
	"sync/atomic"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// maxHeldXattrs is the most bytes of attributes that an entry keeps in memory while it waits for its neighbours.
const maxHeldXattrs = 1 << 10

// tempFile is made in dir when it is first needed.
type tempFile struct {
	dir    string
	create sync.Once
	file   *os.File
}

// open returns the file, or nil if there can be none.
func (t *tempFile) open() *os.File {
	t.create.Do(func() {
		if file, err := os.CreateTemp(t.dir, "spill-*.tmp"); err == nil {
			t.file = file
			_ = os.Remove(file.Name()) // where the system allows it, nothing outlives a crash
		}
	})
	return t.file
}

func (t *tempFile) close() {
	if t.file != nil {
		_ = t.file.Close()
		_ = os.Remove(t.file.Name())
	}
}

// xattrSpill holds long attributes in a temporary file. If it can't, memory does.
type xattrSpill struct {
	tempFile
	size atomic.Int64
}

// spilled says where the values of an entry's attributes are, back to back.
type spilled struct {
	offset  int64
	lengths []int
}

func (s *xattrSpill) store(e *saved) {
	if e.spilled != nil || e.XattrSize() <= maxHeldXattrs || s.open() == nil {
		return
	}
	at, names := &spilled{}, make([]manifest.Xattr, len(e.Xattrs))
	values := make([]byte, 0, e.XattrSize())
	for i, x := range e.Xattrs {
		names[i].Name = x.Name
		values = append(values, x.Value...)
		at.lengths = append(at.lengths, len(x.Value))
	}
	at.offset = s.size.Add(int64(len(values))) - int64(len(values))
	if _, err := s.file.WriteAt(values, at.offset); err == nil {
		e.Xattrs, e.spilled = names, at
	}
}

func (s *xattrSpill) load(e *saved) error {
	if e.spilled == nil {
		return nil
	}
	offset := e.spilled.offset
	for i, length := range e.spilled.lengths {
		value := make([]byte, length)
		if _, err := s.file.ReadAt(value, offset); err != nil {
			return err
		}
		e.Xattrs[i].Value = string(value)
		offset += int64(length)
	}
	return nil
}
