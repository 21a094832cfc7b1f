package api

import (
	"path"

	"github.com/meshvault/meshvault/internal/rpc"
)

// These requests name what they change. A late one is refused only if another has changed the same object since,
// so calls about different objects never hold each other up. See rpc.Changer.

// DatasetObject is what a backup changes.
func DatasetObject(host, dataset string) rpc.Object {
	return rpc.Object{Kind: "dataset", Name: host + "/" + dataset}
}

func node(name string) []rpc.Object { return []rpc.Object{{Kind: "node", Name: name}} }

// holder covers all credentials of a name, whatever their role.
func holder(name string) []rpc.Object { return []rpc.Object{{Kind: "holder", Name: name}} }

// Changes implements rpc.Changer. Imported history comes after no backup, however late it arrives.
func (r *CommitRequest) Changes() []rpc.Object {
	if !r.Time.IsZero() {
		return []rpc.Object{{Kind: "import", Name: string(r.Key[:])}}
	}
	return []rpc.Object{DatasetObject(r.Host, r.Dataset)}
}

// LastSeen implements rpc.Witness.
func (r *CommitRequest) LastSeen() uint64 { return r.Seen }

// Changes implements rpc.Changer. A setting has its Try instead, which also holds between sites.
func (*Change) Changes() []rpc.Object { return nil }

// Changes implements rpc.Changer.
func (r *IssueRequest) Changes() []rpc.Object { return holder(r.Name) }

// Changes implements rpc.Changer.
func (r *EnterNodeRequest) Changes() []rpc.Object { return holder(r.Name) }

// Changes implements rpc.Changer.
func (r *BucketKeyRequest) Changes() []rpc.Object { return holder(r.Host) }

// Changes implements rpc.Changer.
func (r *RevokeRequest) Changes() []rpc.Object { return holder(r.Name) }

// Changes implements rpc.Changer.
func (r *AdmitRequest) Changes() []rpc.Object { return node(r.Name) }

// Changes implements rpc.Changer.
func (r *DrainRequest) Changes() []rpc.Object { return node(r.Name) }

// Changes implements rpc.Changer.
func (r *RemoveRequest) Changes() []rpc.Object { return node(r.Name) }

// Changes implements rpc.Changer.
func (r *DiskRequest) Changes() []rpc.Object { return []rpc.Object{DiskObject(r.Node, r.Path)} }

// DiskObject is what adding or removing a disk changes.
func DiskObject(node, folder string) rpc.Object {
	return rpc.Object{Kind: "disk", Name: node + ":" + path.Clean(folder)}
}

// Changes implements rpc.Changer.
func (r *IDs) Changes() []rpc.Object {
	objects := make([]rpc.Object, len(r.IDs))
	for i, id := range r.IDs {
		objects[i] = rpc.Object{Kind: "snapshot", Name: string(id[:])}
	}
	return objects
}

// Changes implements rpc.Changer.
func (r *LockRequest) Changes() []rpc.Object { return (&IDs{IDs: r.IDs}).Changes() }

// Changes implements rpc.Changer.
func (b *NamedBucket) Changes() []rpc.Object {
	return []rpc.Object{{Kind: "bucket", Name: b.Host + "/" + b.Name}}
}

// Changes implements rpc.Changer.
func (r *ShareBucketRequest) Changes() []rpc.Object { return r.Bucket.Changes() }
