//go:build unix

package restore

import (
	"os"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
)

var march = time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)

func carried(item mt.Item) mt.Item {
	return item.With(func(e *manifest.Entry) { e.Carried = &manifest.Carry{LastRead: manifest.TimeOf(march), Why: "denied"} })
}

func TestACarriedEntryOnlyFillsGaps(t *testing.T) {
	snapshot := mt.Tree{
		"/s/fresh": mt.File("tonight"), "/s/file": carried(mt.File("march")), "/s/gone": carried(mt.File("march")),
		"/s/now-a-folder": carried(mt.File("march")), "/s/now-a-file": carried(mt.Dir()), "/s/now-a-file/f": mt.File("march"),
		"/s/d": carried(mt.Dir()), "/s/d/sub/edited": linked(1, 2, mt.File("march")), "/s/d/sub/gone": linked(1, 2, mt.File("march")),
		"/s/d/sub/link": mt.Symlink("march"),
	}
	for path, named := range map[string][]string{
		"/s":       {"/d", "/file", "/gone", "/now-a-file", "/now-a-folder"},
		"/s/d":     {""},
		"/s/d/sub": {""},
	} {
		f := newFixture(t)
		june := mt.File("june").With(func(e *manifest.Entry) { e.ModTime.Sec++ })
		want := mt.Tree{
			"/s/fresh": june, "/s/stray": june, "/s/file": june, "/s/now-a-folder/f": june, "/s/now-a-file": june,
			"/s/d/sub": mt.Dir().With(func(e *manifest.Entry) { e.Mode = 0o710 }), "/s/d/sub/edited": june, "/s/d/sub/added": june,
			"/s/d/sub/link": mt.Symlink("june").With(func(e *manifest.Entry) { e.ModTime.Sec++ }),
		}
		f.restore(want)
		top := f.opts.Target
		f.opts.Path, f.opts.Target, f.opts.Delete = path, f.path(path), true
		f.restore(snapshot)
		f.expect(Carried, named...)
		_, err := f.pass(t.Context(), Verify)
		f.must(err)
		f.expect(Failed)

		f.opts.Target, want["/s/d/sub/gone"] = top, mt.File("march")
		if path == "/s" {
			want["/s/fresh"], want["/s/gone"] = mt.File("tonight"), mt.File("march")
			delete(want, "/s/stray")
		}
		f.holds(want)
		if info, err := os.Stat(f.path("s/d/sub")); err != nil || info.Mode().Perm() != 0o710 {
			t.Errorf("after a restore of %s, the folder has lost its mode: %v", path, err)
		}
	}
}

func TestVerifyReadsACarriedFileThatWasWritten(t *testing.T) {
	f := newFixture(t)
	f.restore(mt.Tree{"/d": carried(mt.Dir()), "/d/f": mt.File("march")})
	info, err := os.Stat(f.path("d/f"))
	f.must(err)
	f.must(os.WriteFile(f.path("d/f"), []byte("MARCH"), 0o644))
	f.must(os.Chtimes(f.path("d/f"), info.ModTime(), info.ModTime()))
	_, err = f.pass(t.Context(), Verify)
	f.must(err)
	f.expect(Failed, "/d/f")
}

func TestOfTwoJobsTheOneThatReadAFileLastWins(t *testing.T) {
	for want, olderRan := range map[string]time.Time{"own": march.AddDate(0, 1, 0), "carried": march.AddDate(0, -1, 0)} {
		f := newFixture(t)
		trees := []mt.Tree{{"/s/d/f": mt.File("own")}, {"/s/d": carried(mt.Dir()), "/s/d/f": mt.File("carried")}}
		older := NewLayer(&record.Snapshot{Root: trees[0].Build(f.store), Time: olderRan, Began: 1}, []string{"/s/d"}, f.store)
		newer := NewLayer(&record.Snapshot{Root: trees[1].Build(f.store), Time: march.AddDate(0, 2, 0), Began: 2}, []string{"/s"}, f.store)
		plain := f.opts
		older.Under(t.Context(), newer, &f.opts)
		f.restore(trees[0])
		f.opts = plain
		f.restore(trees[1])
		f.holds(mt.Tree{"/s/d/f": mt.File(want)})
	}
}
