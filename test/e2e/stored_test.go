//go:build linux

package e2e

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meshvault/test/harness"
)

// A sample is a stopped site as some release left it: its kit, its nodes' data and
// a sampleNote. Its keys protect nothing else. Never make one again: add another.
const sampleNodes, noteFile = 4, "note.json"

var newSample = flag.String("sample", "", "make this sample with the build that "+previous+" names")

type sampleNote struct {
	Addresses []string
	Source    string
	Saved     map[string]listing
	// Held is on hold, and Trashed is in the trash, which is kept for a century.
	Held, Trashed string
}

func TestMakeSample(t *testing.T) {
	if *newSample == "" {
		t.Skip("no -sample was asked for")
	}
	w, _ := startPrevious(t, 1, sampleNodes, "876000h")
	site := w.Sites[0]
	var ids []string
	for _, size := range []int{70 << 10, 100, 200} { // for a pack that is coded, and one that is copied
		w.run(site, "gc")
		w.change(size)
		w.check(os.WriteFile(filepath.Join(w.source, "text"), []byte(strings.Repeat("freight ", size)), 0o600))
		id := w.save(site)
		ids, w.saved[id] = append(ids, id), w.list(w.source)
	}
	note := sampleNote{Source: w.source, Saved: w.saved, Held: ids[0], Trashed: ids[1]}
	w.run(site, "hold", note.Held)
	w.run(site, "forget", note.Trashed)
	dir := filepath.Dir(w.Kit)
	for _, n := range site.Nodes {
		n.Stop()
		note.Addresses = append(note.Addresses, n.Address)
		w.check(os.RemoveAll(filepath.Join(n.DataDir, "ballast")))
	}
	text, err := json.Marshal(note)
	w.check(err)
	w.check(os.WriteFile(filepath.Join(dir, noteFile), text, 0o600))
	for _, unwanted := range []string{"logs", "cache", "mesh.toml"} {
		w.check(os.RemoveAll(filepath.Join(dir, unwanted)))
	}
	f, err := os.Create(*newSample)
	w.check(err)
	archive := zip.NewWriter(f)
	w.check(archive.AddFS(os.DirFS(dir)))
	w.check(archive.Close())
	w.check(f.Close())
}

// adopt gives the stopped nodes a sample's kit and data, at their own addresses.
func (w *world) adopt(sample string) (note sampleNote) {
	archive, err := zip.OpenReader(sample)
	w.check(err)
	defer archive.Close()
	text, err := fs.ReadFile(archive, noteFile)
	w.check(err)
	w.check(json.Unmarshal(text, &note))
	var moves []string
	for i, n := range w.Nodes() {
		moves = append(moves, note.Addresses[i], n.Address)
	}
	w.destroy(w.Nodes()...)
	w.check(os.RemoveAll(w.Kit))
	w.check(fs.WalkDir(archive, ".", func(name string, d fs.DirEntry, err error) error {
		path := filepath.Join(filepath.Dir(w.Kit), name)
		if w.check(err); d.IsDir() {
			return os.MkdirAll(path, 0o700)
		}
		data, err := fs.ReadFile(archive, name)
		if w.check(err); strings.HasPrefix(name, "kit/") {
			data = []byte(strings.NewReplacer(moves...).Replace(string(data)))
		}
		return os.WriteFile(path, data, 0o600)
	}))
	return note
}

func TestWhatEarlierReleasesStoredStillOpens(t *testing.T) {
	samples, _ := filepath.Glob("testdata/site-*.zip") // The pattern is valid.
	if len(samples) == 0 {
		t.Fatal("there are no samples")
	}
	for _, sample := range samples {
		t.Run(filepath.Base(sample), func(t *testing.T) {
			w := start(t, 1, sampleNodes)
			site, note := w.Sites[0], w.adopt(sample)
			w.heal(site)
			w.run(site, "undelete", note.Trashed)
			harness.Exits(t, 1, site, nil, "forget", note.Held)
			w.run(site, "check", "--read-data")
			own := w.source
			w.source, w.saved = note.Source, note.Saved
			w.verify(site)

			w.source = own
			w.backup(site)
			w.run(site, "gc")
			w.run(site, "check", "--read-data")
		})
	}
}
