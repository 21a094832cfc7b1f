//go:build linux

package offline

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
)

func TestMain(m *testing.M) { harness.Main(m) }

// world is a site, and a folder to back up to it.
type world struct {
	*testing.T
	mesh   *mesh.Mesh
	site   *mesh.Site
	source string
	// kit has only what init wrote into recovery/ on the first day.
	kit string
}

func start(t *testing.T, config mesh.Config) world {
	t.Parallel()
	config.Sites, config.Trash = max(config.Sites, 1), "0s"
	m := harness.Start(t, config)
	w := world{T: t, mesh: m, site: m.Sites[0], source: t.TempDir(), kit: t.TempDir()}
	w.check(os.CopyFS(filepath.Join(w.kit, "recovery"), os.DirFS(filepath.Join(m.Kit, "recovery"))))
	return w
}

func (w world) run(name string, test func(world)) {
	w.Run(name, func(t *testing.T) {
		w.T = t
		test(w)
	})
}

func (w world) check(err error) {
	w.Helper()
	harness.Check(w, err)
}

// files has the content of each file below a folder.
type files map[string][]byte

func (w world) read(dir string) files {
	w.Helper()
	all := files{}
	w.check(fs.WalkDir(os.DirFS(dir), ".", func(path string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			all[path], err = os.ReadFile(filepath.Join(dir, path))
		}
		return err
	}))
	return all
}

// differing returns the paths that one lacks, or has with other content.
func (f files) differing(other files) (paths []string) {
	both := maps.Clone(f)
	maps.Copy(both, other)
	for path := range both {
		if (f[path] == nil) != (other[path] == nil) || !bytes.Equal(f[path], other[path]) {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}

// someFiles are about 3 MB, which share nothing with those of another seed.
func someFiles(seed int) files {
	f := files{"empty": {}, "log": sample.Text(seed, 1<<20)}
	for i := range 20 {
		f[fmt.Sprintf("secret-folder-%d/noise-%d", i%4, i)] = sample.Noise(seed*100+i, 100_000)
	}
	return f
}

type snapshot struct {
	ID    string
	files files
}

// backup writes some files over the source, and saves that.
func (w world) backup(f files, args ...string) snapshot {
	w.Helper()
	for path, data := range f {
		w.check(os.MkdirAll(filepath.Dir(filepath.Join(w.source, path)), 0o700))
		w.check(os.WriteFile(filepath.Join(w.source, path), data, 0o600))
	}
	s := decode[snapshot](w, w.online(0, append([]string{"backup", w.source, "--host", "secret-host"}, args...)...))
	s.files = w.read(w.source)
	return s
}

func decode[T any](w world, result proc.Result) (value T) {
	w.Helper()
	w.check(json.Unmarshal(result.LastLine(), &value))
	return value
}

func (w world) online(exit int, args ...string) proc.Result {
	w.Helper()
	return harness.Exits(w, exit, w.site, nil, args...)
}

// offline runs a command with no profile, and demands that it leaves nothing behind.
func (w world) offline(exit int, from []string, args ...string) proc.Result {
	w.Helper()
	for _, dir := range from {
		args = append(args, "--from", dir)
	}
	scratch := w.TempDir()
	result := harness.Exits(w, exit, w.site, []string{"MESHVAULT_PROFILE=", "TMPDIR=" + scratch}, append(args, "--kit", w.kit)...)
	if left, _ := os.ReadDir(scratch); len(left) > 0 {
		w.Errorf("%q has left %v", args, left)
	}
	return result
}

func (w world) says(result proc.Result, words string) {
	w.Helper()
	if !strings.Contains(string(result.Stdout)+string(result.Stderr), words) {
		w.Errorf("%q does not say %q: %.500s%s", result.Args, words, result.Stdout, result.Stderr)
	}
}

// holds demands that some folders list exactly these snapshots, and restore them.
func (w world) holds(from []string, want ...snapshot) {
	w.Helper()
	listed := decode[[]snapshot](w, w.offline(0, from, "snapshots"))
	if !slices.EqualFunc(listed, want, func(a, b snapshot) bool { return a.ID == b.ID }) {
		w.Fatalf("%v list %v, and not the %d that they should", from, listed, len(want))
	}
	for _, s := range want {
		if lost := w.restore(0, from, s); len(lost) > 0 {
			w.Errorf("from %v, these differ: %q", from, lost)
		}
	}
}

// restore returns the files that did not come back as they were.
func (w world) restore(exit int, from []string, s snapshot) []string {
	w.Helper()
	target := w.TempDir()
	defer os.RemoveAll(target)
	out := decode[struct{ Casualties []struct{ Path string } }](w, w.offline(exit, from, "restore", s.ID+":"+w.source, "--target", target))
	var named []string
	for _, c := range out.Casualties {
		named = append(named, strings.TrimPrefix(c.Path, target+"/"))
	}
	restored := w.read(target)
	maps.DeleteFunc(restored, func(path string, _ []byte) bool { return exit != 0 && s.files[path] == nil }) // parts, to resume from
	lost := restored.differing(s.files)
	if slices.Sort(named); !slices.Equal(named, lost) {
		w.Errorf("the restore names %q, but %q differ", named, lost)
	}
	return lost
}

type report struct {
	Damaged     []struct{ Files []string }
	Faults      []string
	BadShards   int `json:"bad_shards"`
	LostRecords int `json:"lost_records"`
}

// loses demands that check and restore name the same few files of the one damaged snapshot.
func (w world) loses(from []string, s snapshot, most int) {
	w.Helper()
	lost, found := w.restore(1, from, s), decode[report](w, w.offline(1, from, "check"))
	for i, path := range lost {
		lost[i] = filepath.Join(w.source, path)
	}
	if len(lost) == 0 || len(lost) > most || len(found.Damaged) != 1 || !slices.Equal(slices.Sorted(slices.Values(found.Damaged[0].Files)), lost) {
		w.Errorf("the restore lost %q, and check found %+v", lost, found)
	}
}

// flip changes one byte of a file. A negative offset counts from its end.
func (w world) flip(path string, at int) {
	w.Helper()
	data, err := os.ReadFile(path)
	w.check(err)
	data[(at+len(data))%len(data)] ^= 1
	w.check(os.WriteFile(path, data, 0o600))
}

func (w world) copyOf(dir string) string {
	copied := w.TempDir()
	w.check(os.CopyFS(copied, os.DirFS(dir)))
	return copied
}
