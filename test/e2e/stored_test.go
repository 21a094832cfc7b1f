//go:build linux

package e2e

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"flag"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/record"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// A sample is a stopped mesh as some release left it: its kit, its nodes' data and
// a sampleNote. Its keys protect nothing else. Never make one again: add another.
const sampleNodes, noteFile = 4, "note.json"

var newSample = flag.String("sample", "", "make this sample with the build that "+previous+" names")

type sampleNote struct {
	Addresses []string
	Source    string
	Saved     map[string]listing
	// Held is on hold, and Trashed is in the trash, which is kept for a century.
	Held, Trashed string
	// Policy names a retention policy, if the sample has one.
	Policy string
}

// TestMakeSample leaves one site stopped and the other killed. Each holds coded and
// copied packs, and the second holds patches.
func TestMakeSample(t *testing.T) {
	if *newSample == "" {
		t.Skip("no -sample was asked for")
	}
	w, _ := startPrevious(t, 2, sampleNodes, "876000h")
	first, second := w.Sites[0], w.Sites[1]
	table := make([]byte, 3<<20) // mostly zeros, so that the sample is small
	for at := 0; at < len(table); at += 256 {
		_, _ = w.random.Read(table[at : at+8]) // It never fails.
	}
	var ids []string
	for night, size := range []int{70 << 10, 100, 200, 300} {
		site := []*mesh.Site{first, first, first, second}[night]
		w.run(site, "gc")
		w.change(size)
		for at := night; at < len(table) && site == first; at += 16 << 10 {
			table[at]++
		}
		w.check(os.WriteFile(filepath.Join(w.source, "table"), table, 0o600))
		id := w.save(site)
		ids, w.saved[id] = append(ids, id), w.list(w.source)
		w.awaitAll(w.Sites...)
	}
	note := sampleNote{Source: w.source, Saved: w.saved, Held: ids[0], Trashed: ids[1], Policy: "fleet"}
	w.run(second, "policy", "set", note.Policy, "--host", "*", "--keep-last", "100")
	w.run(first, "hold", note.Held)
	w.run(first, "forget", note.Trashed)
	w.eventually("the expiry to arrive", func() bool { return len(w.listed(second)) < len(ids) })
	kill(second.Nodes...)
	dir := filepath.Dir(w.Kit)
	for _, n := range w.Nodes() {
		n.Stop()
		note.Addresses = append(note.Addresses, n.Address)
		w.check(os.RemoveAll(filepath.Join(n.DataDir, "headroom")))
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

// startSample lays out a mesh like a sample's, and gives its stopped nodes the sample's
// kit, data and addresses. The catalog holds those, so runs of one sample take turns.
func startSample(t *testing.T, sample string) (w *world, note sampleNote) {
	archive, err := zip.OpenReader(sample)
	harness.Check(t, err)
	defer archive.Close()
	text, err := fs.ReadFile(archive, noteFile)
	harness.Check(t, err)
	harness.Check(t, json.Unmarshal(text, &note))
	t.Parallel()
	harness.Lock(t, filepath.Base(sample))
	w = startWith(t, mesh.Config{Sites: len(note.Addresses) / sampleNodes, Nodes: sampleNodes})
	w.destroy(w.Nodes()...)
	for i, n := range w.Nodes() {
		n.Address = note.Addresses[i]
	}
	w.check(os.RemoveAll(w.Kit))
	w.check(fs.WalkDir(archive, ".", func(name string, d fs.DirEntry, err error) error {
		path := filepath.Join(filepath.Dir(w.Kit), name)
		w.check(err)
		if d.IsDir() {
			return os.MkdirAll(path, 0o700)
		}
		data, err := fs.ReadFile(archive, name)
		w.check(err)
		return os.WriteFile(path, data, 0o600)
	}))
	return w, note
}

// unapply leaves a stopped node its whole log and no state, as if a crash had undone the applying of every entry.
func (w *world) unapply(n *mesh.Node) {
	dir := filepath.Join(n.DataDir, "consensus")
	written := w.everWritten(dir)
	db, err := pebble.Open(dir, &pebble.Options{ErrorIfNotExists: true, Logger: quiet{pebble.DefaultLogger}})
	w.check(err)
	if _, cut := written[truncatedKey]; cut { // No crash undoes the applying of an entry but not its removal from the log.
		kept, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte(entryPrefix)})
		w.check(err)
		kept.First()
		first := string(kept.Key())
		w.check(kept.Close())
		for key, value := range written {
			if strings.HasPrefix(key, entryPrefix) && key < first {
				w.check(db.Set([]byte(key), value, pebble.NoSync))
			}
		}
		w.check(db.Delete([]byte(truncatedKey), pebble.NoSync))
	}
	w.check(db.DeleteRange([]byte("\x00w"), []byte("\xff"), pebble.Sync)) // the state, and its digest
	w.check(db.Close())
}

// Where package consensus keeps its log, and how far that has been cut.
const entryPrefix, truncatedKey = "\x00l", "\x00t"

// everWritten returns the last value that each key of a sample's database was given, even if it was then deleted.
// A sample is so small that all of that is still in Pebble's first write-ahead log.
func (w *world) everWritten(dir string) map[string][]byte {
	wal, err := os.ReadFile(filepath.Join(dir, "000002.log"))
	w.check(err)
	written := map[string][]byte{}
	for records := record.NewReader(bytes.NewReader(wal), 2); ; {
		next, err := records.Next()
		if err != nil {
			return written // A killed node's log has no clean end.
		}
		batch, err := io.ReadAll(next)
		if err != nil {
			return written
		}
		for changes := batchrepr.Read(batch); len(changes) > 0; {
			kind, key, value, _, err := changes.Next()
			w.check(err)
			if kind == pebble.InternalKeyKindSet {
				written[string(key)] = value
			}
		}
	}
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func TestWhatEarlierReleasesStoredStillOpens(t *testing.T) {
	samples, _ := filepath.Glob("testdata/site-*.zip") // The pattern is valid.
	if len(samples) == 0 {
		t.Fatal("there are no samples")
	}
	for _, sample := range samples {
		t.Run(filepath.Base(sample), func(t *testing.T) {
			w, note := startSample(t, sample)
			for _, site := range w.Sites {
				w.unapply(site.Nodes[sampleNodes-1])
				w.heal(site)
				harness.SameState(t, w.Mesh, site)
				if log, err := os.ReadFile(site.Nodes[sampleNodes-1].LogFile); err != nil || bytes.Contains(log, []byte("received the site's state")) {
					t.Errorf("the last node of %s did not apply its own log (%v)", site.Name, err)
				}
			}
			w.eventually("the sites to meet, and allow an undelete", func() bool {
				return w.Sites[0].Ask(w.ctx, nil, "undelete", note.Trashed) == nil
			})
			own := w.source
			w.source, w.saved = note.Source, note.Saved
			w.awaitAll(w.Sites...)
			for _, site := range w.Sites {
				harness.Exits(t, 1, site, nil, "forget", note.Held)
				w.run(site, "check", "--read-data")
				if policies := w.run(site, "policy", "list"); !strings.Contains(string(policies), note.Policy) {
					t.Errorf("%s has lost the policy %s: %s", site.Name, note.Policy, policies)
				}
			}

			w.source = own
			for _, site := range w.Sites {
				w.backup(site, "--wait-for", "all")
				w.run(site, "gc")
				w.run(site, "check", "--read-data")
			}
		})
	}
}
