package backup_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/trust"
)

func (h *host) rootKey() []byte {
	keys, err := trust.NewKit()
	h.must(err)
	key, err := keys.Marshal()
	h.must(err)
	return key
}

func TestARecoveryKitIsSavedOnlyIfItIsNamed(t *testing.T) {
	h := newHost(t)
	key := h.rootKey()
	for _, name := range []string{"kit/recovery/root.pem", "home/recovery/root.pem", "copy/root.pem"} {
		h.write(name, key)
	}
	for _, name := range []string{"kit/admin.profile", "kit/nodes/one", "home/admin.profile", "home/letter", "other/recovery/root.pem"} {
		h.write(name, noise(1, 10))
	}
	for source, want := range map[string]string{
		"":              "home/letter other/recovery/root.pem",
		"kit":           "kit/admin.profile kit/nodes/one kit/recovery/root.pem",
		"copy":          "copy/root.pem",
		"home":          "home/letter",
		"home/recovery": "home/recovery/root.pem",
	} {
		h.options.Sources = []backup.Source{{Path: h.path(source)}}
		omitted := h.save().Omitted.Load()
		entries := h.walk(h.entry(""), "", map[string]*manifest.Entry{})
		maps.DeleteFunc(entries, func(_ string, e *manifest.Entry) bool { return e.Type == manifest.Dir })
		if got := strings.Join(slices.Sorted(maps.Keys(entries)), " "); got != want || omitted != 0 {
			t.Errorf("the source %q gave %q, and %d omitted", source, got, omitted)
		}
	}
}

func TestAWildcardOrAListDoesNotNameARecoveryKit(t *testing.T) {
	h := newHost(t)
	h.write("kit/recovery/root.pem", h.rootKey())
	for _, name := range []string{"kit/admin.profile", "kit/nodes/one/key", "letter"} {
		h.write(name, noise(1, 10))
	}
	for _, c := range []struct {
		named, found string
		files        uint64
	}{
		{"letter", "kit", 1},
		{"letter", "kit/admin.profile kit/nodes kit/recovery", 1},
		{"letter", "kit/admin.profile kit/nodes/one/key kit/recovery/root.pem", 1},
		{".", "kit/nodes/one/key", 1},
		{"kit", "kit kit/nodes/one/key kit/recovery", 3},
		{"kit/nodes", "kit/nodes/one/key kit/recovery", 1},
	} {
		h.options.Sources = []backup.Source{{Path: h.path(c.named)}}
		for name := range strings.FieldsSeq(c.found) {
			h.options.Sources = append(h.options.Sources, backup.Source{Path: h.path(name), Found: true})
		}
		if r := h.save(); r.Files.Load() != c.files || r.Omitted.Load() != 0 {
			t.Errorf("%+v: %d files were saved, and %d omitted", c, r.Files.Load(), r.Omitted.Load())
		}
	}
}
