package backup

import (
	"errors"
	"io"
	"sync"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// A central job saves no credential of a mesh, under whatever name. Whoever may restore could otherwise take over other
// hosts' names, or the mesh. A file is not checked again while it is unchanged, so such a job shares its cache with no other backup.

var (
	errCredential       = errors.New("this is a credential of a mesh, so a central job leaves it out")
	errQuotesCredential = gapError{record.GapCredential, "it quotes a credential of a mesh; take that out, or exclude the file"}
	errRawSource        = errors.New("a central job reads no device and no file of the kernel's, since those may hold credentials; save it with a hook")
)

// checkedStamp sets apart the stamps of the files that hold has checked from those that release 0.6 let pass.
const checkedStamp = 0x9e3779b97f4a7c15

// heldHead is the start of a file, in memory. A reading takes those bytes from here, so that it saves the very ones that were checked.
type heldHead struct {
	data []byte
	// whole says that the file ends there.
	whole bool
}

type headBuffer [config.MaxStoredBytes + 1]byte

var headBuffers = sync.Pool{New: func() any { return new(headBuffer) }}

// hold reads the head of a file that says it has so many bytes, and refuses a credential. The head is the whole file, or is too long for one.
func hold(file *scan.File, size int64, buffer *headBuffer) (heldHead, error) {
	data := buffer[:]
	if size > 0 { // A reading goes no further than the size, unless that is zero.
		data = data[:min(size, int64(len(data)))]
	}
	n, err := file.ReadAt(data, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return heldHead{}, err
	}
	head := heldHead{data[:n], n <= config.MaxStoredBytes}
	if head.whole {
		switch config.Recognize(head.data) {
		case config.IsCredential:
			return heldHead{}, errCredential
		case config.QuotesCredential:
			return heldHead{}, errQuotesCredential
		case config.NoCredential:
		}
	}
	return head, nil
}

// readAt is file.ReadAt, but for the bytes that are held.
func (h heldHead) readAt(file *scan.File, p []byte, offset int64) (int, error) {
	n := copy(p, h.data[min(offset, int64(len(h.data))):])
	switch {
	case n == len(p):
		return n, nil
	case h.whole:
		return n, io.EOF
	}
	more, err := file.ReadAt(p[n:], offset+int64(n))
	return n + more, err
}

// wasLeftOut reports whether the pass has found a file to be a credential, and it has not changed since.
func (p *pass) wasLeftOut(info *scan.Info) bool {
	version, found := p.credentials.Load(keyOf(info))
	return found && version == info.Version()
}

// hadCredential checks the saved version of a file, which an earlier release may have let pass.
func (p *pass) hadCredential(nodes chunk.Source, e *manifest.Entry) (bool, error) {
	if e.Type != manifest.File || e.Size > config.MaxStoredBytes {
		return false, nil
	}
	content, err := p.savedContent(nodes, e)
	return err == nil && config.Recognize(content) != config.NoCredential, err
}
