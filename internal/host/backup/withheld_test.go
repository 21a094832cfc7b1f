package backup_test

import (
	"bytes"
	"fmt"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
)

func TestACentralJobSavesNoCredentialEvenIfItIsNamed(t *testing.T) {
	h := newHost(t)
	profile, err := rpctest.NewMesh(t).Admin().Marshal()
	h.must(err)
	fromWindows, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(bytes.ReplaceAll(profile, []byte("\n"), []byte("\r\n")))
	h.must(err)
	key, _, _ := bytes.Cut(profile, []byte("-----BEGIN CERT"))
	h.write("kit/recovery/root.pem", h.rootKey())
	h.write("kit/recovery/mesh.toml", noise(1, 10))
	h.write("home/renamed", h.rootKey())
	h.write("home/profile", []byte("credentials = \"\"\"\n"), profile, []byte(`"""`))
	h.write("home/windows", fromWindows)
	h.write("letter", key, noise(1, 1000)) // Other programs' keys are what a backup is for.
	h.options.Central = true
	for _, named := range []string{"kit", "kit/recovery", "kit/recovery/root.pem", "home", "home/profile", "."} {
		h.options.Sources = []backup.Source{{Path: h.path("letter")}, {Path: h.path(named)}}
		if r := h.save(); r.Files.Load() != 1 || r.Omitted.Load() != 0 {
			t.Errorf("with %s, %d files were saved, and %d omitted", named, r.Files.Load(), r.Omitted.Load())
		}
	}
	h.options.Sources = []backup.Source{{Path: h.path("letter")}, {Path: "/proc/self/environ"}}
	if r := h.save(); r.Files.Load() != 1 || r.Omitted.Load() != 1 {
		t.Error("a file of the kernel's was read")
	}
}

func TestACentralJobKeepsItsIdentityWhateverItsPaths(t *testing.T) {
	h := newHost(t)
	h.options.Central = true
	h.options.Sources = nil
	for i := range 300 {
		h.write(fmt.Sprint("letter-", i), noise(i, 10))
		if h.options.Sources = append(h.options.Sources, backup.Source{Path: h.path(fmt.Sprint("letter-", i))}); i < 2 || i == 299 {
			if s := h.save().Snapshot.Snapshot; s.Job() != record.CentralJob(s.Dataset) || s.Abridged() != (i == 299) {
				t.Errorf("with %d paths the snapshot is %+v", i+1, s)
			}
		}
	}
}

func TestAnAbridgedSnapshotsManifestHasItsSources(t *testing.T) {
	h := newHost(t)
	h.write("outer/inner/letter", noise(0, 10))
	h.options.Central = true
	h.options.Sources = []backup.Source{{Path: h.path("outer")}, {Path: h.path("outer/inner")}}
	for i := range 300 {
		h.write(fmt.Sprint("letter-", i), noise(i, 10))
		h.options.Sources = append(h.options.Sources, backup.Source{Path: h.path(fmt.Sprint("letter-", i))})
	}
	for range 2 { // The second builds on the first, whose mark on outer must go.
		s := h.save().Snapshot.Snapshot
		if marked, complete, err := manifest.MarkedSources(t.Context(), h.site.chunks, s.Root); err != nil || !complete || !s.HasSources(marked) {
			t.Errorf("of %d sources, %d are marked: %v", len(h.options.Sources), len(marked), err)
		}
		h.options.Sources = h.options.Sources[1:]
	}
}
