package backup

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"github.com/meshvault/meshvault/internal/format/fields"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// maxHeldBulk is the most bytes of attributes and target that an entry, new or old, keeps in memory while it waits for its neighbours.
const maxHeldBulk = 1 << 10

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

// bulkSpill holds long attributes and targets in a temporary file. If it can't, memory does.
type bulkSpill struct {
	tempFile
	size atomic.Int64
}

// spilled says where an entry's target and attributes are: the target, and then each name and value, all after their lengths.
type spilled struct {
	Offset int64
	Size   int
}

func (s *bulkSpill) store(e *saved) {
	if e.Bulk() <= maxHeldBulk || s.open() == nil {
		return
	}
	data := make([]byte, 0, e.Bulk()+8*len(e.Xattrs)+4)
	data = appendCounted(data, e.Target)
	for _, x := range e.Xattrs {
		data = appendCounted(appendCounted(data, x.Name), x.Value)
	}
	if offset, err := s.append(data); err == nil {
		e.Xattrs, e.Target, e.spilled = nil, "", &spilled{offset, len(data)}
	}
}

// append writes to the file, which is open.
func (s *bulkSpill) append(data []byte) (offset int64, err error) {
	offset = s.size.Add(int64(len(data))) - int64(len(data))
	_, err = s.file.WriteAt(data, offset)
	return offset, err
}

// readBack fails the pass if a temporary file could not be read, and reports whether it could.
func (p *pass) readBack(err error) bool {
	if err != nil {
		p.fail(fmt.Errorf("read back a temporary file: %w", err))
	}
	return err == nil
}

func (s *bulkSpill) load(e *saved) error {
	if e.spilled == nil {
		return nil
	}
	r := fields.Reader{Rest: make([]byte, e.spilled.Size)}
	if _, err := s.file.ReadAt(r.Rest, e.spilled.Offset); err != nil {
		return err
	}
	for e.Target = string(r.Counted()); r.More(); {
		e.Xattrs = append(e.Xattrs, manifest.Xattr{Name: string(r.Counted()), Value: string(r.Counted())})
	}
	return nil
}
