package backup

import (
	"errors"
	"io"
	"sync"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/trust"
)

const credentialLeftOut = "this holds a credential of a mesh, so a central job leaves it out" //nolint:gosec // It is a message.

var errRawSource = errors.New("a central job reads no device and no file of the kernel's, since those may hold credentials; save it with a hook")

// maxCredentialFile is more bytes than a profile has with the most sites and nodes.
const maxCredentialFile = 256 << 10

var credentialBuffers = sync.Pool{New: func() any { return new([maxCredentialFile]byte) }}

// isWithheld reports whether a central job has met a profile, a token, a node's keys or a root key, under whatever name.
// Whoever may set jobs and restore could otherwise take over other hosts' names, or the mesh.
// A file is not asked about again while it is unchanged, so a central job must share its cache with no other backup.
func (p *pass) isWithheld(at *target) bool {
	if !p.Central || at.info.Type != manifest.File || at.info.Size > maxCredentialFile || at.info.Size < trust.LeastCredential {
		return false
	}
	info := at.info
	file, err := at.dir.Open(at.name, at.follow, &info)
	if err != nil {
		return false // The reading will fail too, and say why.
	}
	defer file.Close()
	buffer := credentialBuffers.Get().(*[maxCredentialFile]byte)
	defer credentialBuffers.Put(buffer)
	n, err := file.ReadAt(buffer[:at.info.Size], 0)
	return (err == nil || errors.Is(err, io.EOF)) && trust.HoldsCredential(buffer[:n])
}
