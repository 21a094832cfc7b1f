//go:build unix

package restore

import (
	"context"
	"errors"
	"maps"
	"os"
	"path"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/browse"
)

var displacedFolder = "/" + browse.DisplacedPrefix + record.ID{0xab}.Short()

// loadDisplaced makes the snapshot one in which a log was replaced twice, and a folder once.
func (f *fixture) loadDisplaced() {
	tree := mt.Tree{"/etc/conf": mt.File("conf"), "/var/log": mt.File("third"), "/srv/site/pages/index": mt.File("new")}.WithDisplaced(
		mt.Tree{"/var/log": mt.File("first"), "/srv/site": mt.Dir(), "/srv/site/pages": mt.Dir(), "/srv/site/pages/index": mt.File("old")},
		mt.Tree{"/var/log": mt.File("second")})
	at := f.opts.Path
	f.opts.Path = "/"
	f.load(tree)
	root := f.opts.Entry.Tree
	var err error
	f.opts.Path = at
	f.opts.Entry, err = manifest.Lookup(context.Background(), f.store, root, at)
	f.must(err)
	f.opts.Displaced, err = browse.DisplacedAt(context.Background(), f.store, record.ID{0xab}, root, at, f.opts.Entry)
	f.must(err)
}

// holdsTexts checks all files of the target, given as in "/a=text D/1/a=other", where D is the folder of displaced entries.
func (f *fixture) holdsTexts(files string) {
	f.t.Helper()
	want := map[string]string{}
	for file := range strings.FieldsSeq(strings.ReplaceAll(files, "D/", displacedFolder+"/")) {
		name, text, _ := strings.Cut(file, "=")
		want[name] = text
	}
	if got := f.contents(f.opts.Target); !maps.Equal(got, want) {
		f.t.Fatalf("the target has %q, want %q", got, want)
	}
	info, err := os.Lstat(f.path(displacedFolder))
	if wanted := strings.Contains(files, "D/"); wanted != (err == nil) || wanted && info.Mode() != os.ModeDir|0o700 {
		f.t.Fatalf("the folder of displaced entries is %v (%v)", info, err)
	}
}

const allDisplaced = "/etc/conf=conf /var/log=third /srv/site/pages/index=new D/1/var/log=first D/1/srv/site/pages/index=old D/2/var/log=second"

func TestDisplacedFilesGoIntoOneClosedFolder(t *testing.T) {
	for name, c := range map[string]struct{ path, include, exclude, want string }{
		"everything":                   {path: "/", want: allDisplaced},
		"a folder":                     {path: "/var", want: "/log=third D/1/log=first D/2/log=second"},
		"a folder without any":         {path: "/etc", want: "/conf=conf"},
		"a file":                       {path: "/var/log", want: "/log=third D/1/log=first D/2/log=second"},
		"a folder that was replaced":   {path: "/srv/site", want: "/pages/index=new D/1/pages/index=old"},
		"a folder inside that":         {path: "/srv/site/pages", want: "/index=new D/1/index=old"},
		"a generation":                 {path: "/meshvault-displaced/2", want: "/var/log=second"},
		"included by the old path":     {path: "/", include: "/var/log", want: "/var/log=third D/1/var/log=first D/2/var/log=second"},
		"included below a folder":      {path: "/srv", include: "/site/pages", want: "/site/pages/index=new D/1/site/pages/index=old"},
		"not included":                 {path: "/", include: "conf", want: "/etc/conf=conf"},
		"not included by a generation": {path: "/", include: "{1,conf}", want: "/etc/conf=conf"},
		"excluded by the old path":     {path: "/", exclude: "/{var/log,srv/site}", want: "/etc/conf=conf"},
	} {
		for _, prune := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				f := newFixture(t)
				f.opts.Path, f.opts.Delete = c.path, prune
				if c.include != "" {
					f.must(f.opts.Filter.Include.Add(c.include, false))
				}
				if c.exclude != "" {
					f.must(f.opts.Filter.Exclude.Add(c.exclude, false))
				}
				f.loadDisplaced()
				displaced := uint64(strings.Count(c.want, "D/"))
				for _, files := range []uint64{uint64(strings.Count(c.want, "=")) - displaced, 0} { // The second restore finds them all there.
					sum := f.run()
					if sum.Files != files || sum.Displaced != displaced || sum.Deleted > 0 || (sum.DisplacedFolder == f.path(displacedFolder)) != (displaced > 0) {
						t.Errorf("the summary is %+v", sum)
					}
					f.holdsTexts(c.want)
				}
			})
		}
	}
}

func TestVerifyChecksDisplacedFiles(t *testing.T) {
	f := newFixture(t)
	f.loadDisplaced()
	f.run()
	f.must(os.WriteFile(f.path(displacedFolder+"/1/var/log"), []byte("wrong"), 0o600))
	f.must(os.Remove(f.path(displacedFolder + "/2/var/log")))
	_, err := f.pass(t.Context(), Verify)
	f.must(err)
	f.expect(Failed, displacedFolder+"/1/var/log", displacedFolder+"/2/var/log")
}

func TestADryRunCountsDisplacedFilesAndWritesNone(t *testing.T) {
	f := newFixture(t)
	f.opts.DryRun = true
	f.must(os.Mkdir(f.opts.Target, 0o755))
	f.loadDisplaced()
	if sum := f.run(); sum.Displaced != 3 {
		t.Errorf("the summary is %+v", sum)
	}
	f.holdsTexts("")
}

func TestDeleteRemovesAnotherSnapshotsDisplacedFilesUnlessThatMayBeALayer(t *testing.T) {
	for layered, left := range map[bool]string{false: "", true: " /meshvault-displaced-0000/1/log=earlier"} {
		f := newFixture(t)
		f.opts.Path, f.opts.Delete = "/var", true
		f.must(os.MkdirAll(f.path("meshvault-displaced-0000/1"), 0o700))
		f.must(os.WriteFile(f.path("meshvault-displaced-0000/1/log"), []byte("earlier"), 0o600))
		if f.loadDisplaced(); layered {
			NewLayer(&record.Snapshot{}, nil, nil).announce(&f.opts)
		}
		f.run()
		f.holdsTexts("/log=third D/1/log=first D/2/log=second" + left)
	}
}

// --delete removes nothing from the top of a whole system. An earlier night's folder there is no sign that the backup missed anything.
func TestAnotherSnapshotsDisplacedFilesAreNoReasonToWarn(t *testing.T) {
	for name, warnings := range map[string]int{"meshvault-displaced-0000": 0, "other": 1} {
		f := newFixture(t)
		f.opts.Path, f.opts.Delete, f.opts.Sources = "/", true, []string{"/"}
		f.must(os.MkdirAll(f.path(name), 0o700))
		f.must(os.WriteFile(f.path(name+"/log"), []byte("earlier"), 0o600))
		f.loadDisplaced()
		var got []Outcome
		f.opts.Report = func(o Outcome) {
			if errors.Is(o.Err, errPartialFolder) {
				got = append(got, o)
			}
		}
		f.must(Run(t.Context(), f.src, f.opts, new(Tally)))
		if f.holdsTexts(allDisplaced + " /" + name + "/log=earlier"); len(got) != warnings {
			t.Errorf("%s gives %d warnings", name, len(got))
		}
	}
}

func TestWhatIsInThePlaceOfTheFolderExposesNoDisplacedFile(t *testing.T) {
	for name, prepare := range map[string]func(at, elsewhere string) error{
		"a symlink":      func(at, elsewhere string) error { return os.Symlink(elsewhere, at) },
		"an open folder": func(at, _ string) error { return os.Mkdir(at, 0o755) },
	} {
		t.Run(name, func(t *testing.T) {
			f, elsewhere := newFixture(t), t.TempDir()
			f.must(os.Mkdir(f.opts.Target, 0o755))
			f.must(prepare(f.path(displacedFolder), elsewhere))
			f.loadDisplaced()
			f.opts.Report = func(o Outcome) {
				if info, err := os.Lstat(f.path(displacedFolder)); path.Base(o.Path()) == "log" && strings.Contains(o.Path(), displacedFolder) && (err != nil || info.Mode().Perm() != 0o700) {
					t.Errorf("%s is written while the folder is %v (%v)", o.Path(), info, err)
				}
			}
			f.must(Run(t.Context(), f.src, f.opts, new(Tally)))
			f.holdsTexts(allDisplaced)
			if leaked := f.contents(elsewhere); len(leaked) > 0 {
				t.Errorf("%q went through the symlink", leaked)
			}
		})
	}
}
