package restore

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/host/acl"
)

func TestAttributesThatTheBackupLeftOutAreSparedAndNamed(t *testing.T) {
	needXattrs(t)
	f := newFixture(t)
	with := func(mode uint32, xattrs ...manifest.Xattr) mt.Item {
		return mt.File("x").With(func(e *manifest.Entry) { e.Mode, e.Xattrs = mode, xattrs })
	}
	rules := manifest.Xattr{Name: acl.Access, Value: readOnlyACL}
	live := with(0o440, rules, manifest.Xattr{Name: "user.note", Value: "1"})
	f.restore(mt.Tree{"/large": live, "/unread": live})

	large, unread := with(0o440, acl.Essential(live.Xattrs)...), with(0o440, acl.Marked(nil, true)...)
	f.restore(mt.Tree{"/large": large, "/unread": unread, "/new large": large, "/new unread": unread})
	f.expect(Inexact, "/large", "/new large", "/new unread", "/unread")
	f.exact("/large", live.Entry)
	f.exact("/unread", live.Entry)
	f.exact("/new large", with(0o440, rules).Entry)
	f.exact("/new unread", with(0o400).Entry)
}
