package manifest

import (
	"cmp"
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// A folder's metadata is in its entry, and "/" has none. So if the backup saved "/", the first entry in it carries that
// metadata in a field which earlier releases ignore. The field is a leaf, whose one entry is an empty file with the metadata.

// EncodeTop returns the Top that gives "/" the metadata of dir.
func EncodeTop(dir *Entry) (top string, err error) {
	builder := NewDirBuilder(nil, func(leaf Node) error { top = cmp.Or(top, string(leaf.Data)); return nil })
	e := Entry{Name: "top", Type: File}
	e.takeMetadata(dir)
	if err = builder.Add(&e); err == nil {
		_, err = builder.Finish()
	}
	return top, err
}

// DescribeRoot returns root, which stands for "/", with the metadata that the snapshot has for that. Without any, it stays made up.
func DescribeRoot(ctx context.Context, src chunk.Source, root *Entry) (*Entry, error) {
	for first, err := range Seek(ctx, src, root, "") {
		if err != nil {
			return root, err
		}
		if first.Displaced {
			continue
		}
		if first.Top == "" {
			break
		}
		entries, ok := appendLeaf(nil, []byte(first.Top))
		if !ok || len(entries) != 1 {
			return root, invalidf("the metadata of / is malformed")
		}
		described := *root
		described.takeMetadata(&entries[0])
		return &described, nil
	}
	return root, nil
}

func (e *Entry) takeMetadata(o *Entry) {
	e.Mode, e.UID, e.GID, e.User, e.Group, e.ModTime, e.Flags, e.Xattrs = o.Mode, o.UID, o.GID, o.User, o.Group, o.ModTime, o.Flags, o.Xattrs
}
