package backup

import (
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/acl"
	"github.com/meshvault/meshvault/internal/host/scan"
)

func TestAttributesThatAreLeftOutLeaveAMark(t *testing.T) {
	b := &Backup{}
	b.Notify = func(Event) {}
	f := &folder{pass: &pass{Backup: b, counts: new(Counts), ctx: t.Context()}, path: manifest.NewPath("/d")}
	tree := func(attrs ...manifest.Xattr) string {
		builder := manifest.NewDirBuilder(nil, func(manifest.Node) error { return nil })
		f.add(builder, &saved{Entry: manifest.Entry{Name: "a", Type: manifest.FIFO, Xattrs: attrs}})
		name, err := builder.Finish()
		if err != nil || f.partial.Load() {
			t.Fatal("the entry was refused", err)
		}
		return name.String()
	}
	rules := manifest.Xattr{Name: acl.Access, Value: "rules"}
	if tree(rules, manifest.Xattr{Name: "user.large", Value: strings.Repeat("x", 1<<20)}) != tree(manifest.Xattr{Name: "meshvault.left-out"}, rules) {
		t.Error("an entry that is too large is not stored as its ACL and a mark")
	}
	for err, value := range map[error]string{fs.ErrPermission: "acl", scan.ErrBesidesACL: ""} {
		at := &target{out: &saved{}}
		(&task{folder: f}).setXattrs(at, nil, err)
		if !slices.Equal(at.out.Xattrs, []manifest.Xattr{{Name: "meshvault.left-out", Value: value}}) {
			t.Errorf("after %q the entry has %v", err, at.out.Xattrs)
		}
	}
}
