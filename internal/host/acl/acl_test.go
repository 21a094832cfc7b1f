package acl

import (
	"encoding/binary"
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

func encode(rules ...rule) string {
	le := binary.LittleEndian
	b := le.AppendUint32(nil, 2)
	for _, r := range rules {
		b = le.AppendUint32(le.AppendUint16(le.AppendUint16(b, r.tag), uint16(r.permissions)), r.id)
	}
	return string(b)
}

func withACL(mode uint32, value string) *manifest.Entry {
	return &manifest.Entry{Mode: mode, Xattrs: []manifest.Xattr{{Name: Access, Value: value}}}
}

func TestNobodyGainsFromALostACL(t *testing.T) {
	for _, c := range []struct {
		named      rule
		text       string
		mode, want uint32
	}{
		{rule{namedUser, 6, 77}, "user:77:rw-\n", 0o2664, 0o2644},
		{rule{namedUser, 0, 77}, "user:77:---\n", 0o644, 0o600},
		{rule{namedGroup, 0, 8}, "group:8:---\n", 0o644, 0o640},
	} {
		if got := ModeWithout(withACL(c.mode, encode(c.named, rule{tag: owningGroup, permissions: 4}))); got != c.want || Text(encode(c.named)) != c.text {
			t.Errorf("%q with mode %o gives %o, want %o", Text(encode(c.named)), c.mode, got, c.want)
		}
	}
}

func FuzzModeWithout(f *testing.F) {
	f.Add(uint32(0o664), encode(rule{namedUser, 6, 77}))
	f.Fuzz(func(t *testing.T, mode uint32, value string) {
		if got := ModeWithout(withACL(mode, value)); got&^mode != 0 {
			t.Errorf("%q widens %o to %o", Text(value), mode, got)
		}
	})
}
