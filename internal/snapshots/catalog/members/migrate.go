package members

import "github.com/meshvault/meshvault/internal/site/kv"

// RetireAsSecondRelease is Retire for the entries that the first two releases left in a site's log. They did not say what they knew.
func (mesh Mesh) RetireAsSecondRelease(w Writer, tx kv.Tx, names ...string) error {
	return mesh.retire(w, tx, nil, names)
}
