//go:build linux

package filter

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// enter makes files in a new working folder.
func enter(t *testing.T, files ...string) {
	t.Chdir(t.TempDir())
	for _, file := range files {
		must(t, os.MkdirAll(filepath.Dir(file), 0o755))
		must(t, os.WriteFile(file, nil, 0o644))
	}
}

// randomCase fills a new working folder's "top", and returns patterns for it with what bash makes of each.
func randomCase(t *testing.T, seed uint64, links bool, options ...string) (patterns []string, expansions [][]string) {
	r := rand.New(rand.NewPCG(seed, 0))
	enter(t, "top/b", "elsewhere/a", "elsewhere/ab/b")
	var fill func(dir string, depth int)
	fill = func(dir string, depth int) {
		for _, name := range []string{"a", "ab", "c", ".a", "a1", "*", "a[0-9]"} {
			switch path, kind := dir+"/"+name, r.IntN(6); {
			case kind < 2 && depth < 3:
				must(t, os.Mkdir(path, 0o755))
				fill(path, depth+1)
			case kind == 2 && links && depth > 0:
				must(t, os.Symlink(strings.Repeat("../", depth+1)+[]string{"elsewhere", "elsewhere/a", "nowhere"}[r.IntN(3)], path))
			case kind < 5:
				must(t, os.WriteFile(path, nil, 0o644))
			}
		}
	}
	fill("top", 0)
	parts := []string{"a", "b", "ab", "*", "*", "**", "**", "a*", "?", "[a-c]", "a[0-9]", "{a,c}", "{a*,b}", `\*`, ".a*"}
	script := ""
	for range 150 {
		pattern := "top"
		for range 1 + r.IntN(4) {
			pattern += "/" + parts[r.IntN(len(parts))]
		}
		pattern += []string{"", "", "/"}[r.IntN(3)]
		// The versions of bash differ on symlinks under **.
		if !strings.Contains(pattern, "**") || !links {
			patterns = append(patterns, pattern)
			script += "echo " + pattern + "\n"
		}
	}
	out, err := exec.Command("bash", append(options, "-O", "dotglob", "-O", "globstar", "-c", script)...).Output()
	must(t, err)
	for line := range strings.Lines(string(out)) {
		expansions = append(expansions, strings.Fields(line))
	}
	return patterns, expansions
}

// saved returns what a backup of the paths would hold, and whether it would find any of them missing.
func saved(paths []string) (all []string, missing bool) {
	for _, path := range paths {
		missing = filepath.WalkDir(path, func(path string, entry fs.DirEntry, err error) error {
			if err == nil {
				all = append(all, filepath.Clean(path)+" "+entry.Type().String())
			}
			return err
		}) != nil || missing
	}
	slices.Sort(all)
	return slices.Compact(all), missing
}

func TestPathsAgreeWithBash(t *testing.T) {
	for seed := range uint64(8) {
		patterns, expansions := randomCase(t, seed, seed%2 == 0)
		for i, pattern := range patterns {
			paths, err := Glob("", pattern)
			must(t, err)
			got, gotMissing := saved(paths)
			want, wantMissing := saved(expansions[i])
			spelt := strings.Contains(pattern, "a[0-9]") // The name that is spelt like it is saved too.
			if gotMissing != wantMissing || !spelt && !slices.Equal(got, want) || slices.ContainsFunc(want, func(w string) bool { return !slices.Contains(got, w) }) {
				t.Errorf("seed %d: %s is %q, and in bash %q", seed, pattern, paths, expansions[i])
			}
		}
	}
}

func TestExcludePatternsAgreeWithBash(t *testing.T) {
	for seed := range uint64(8) {
		patterns, expansions := randomCase(t, seed, false, "-O", "nullglob")
		everything, _ := saved([]string{"top"})
		for i, pattern := range patterns {
			want, _ := saved(expansions[i])
			p := Patterns{LeavesOut: true}
			must(t, p.Add("/"+pattern, false))
			got := slices.DeleteFunc(slices.Clone(everything), func(entry string) bool {
				path, mode, _ := strings.Cut(entry, " ")
				c := p.cursor("/" + path)
				return !c.Matched() && (mode[0] != 'd' || !c.AsFolder().Matched())
			})
			if !slices.Equal(got, want) {
				t.Errorf("seed %d: %s leaves out %q, and in bash means %q", seed, pattern, got, want)
			}
		}
	}
}

func TestWildcardThroughAFolderThatCannotBeRead(t *testing.T) {
	enter(t, "home/ann/docs/a", "home/bob/docs/a", "home/none/a")
	must(t, errors.Join(os.Chmod(".", 0o755), os.Chmod("home/bob", 0)))
	defer func() { must(t, os.Chmod("home/bob", 0o755)) }()
	if os.Geteuid() == 0 { // This thread gives up its privileges.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		must(t, unix.Setfsuid(65534))
		defer func() { must(t, unix.Setfsuid(0)) }()
	}
	for pattern, want := range map[string]string{
		"home/*/docs":  "home/ann/docs home/bob/docs",
		"home/*/d*/a":  "home/ann/docs/a home/bob/d*/a",
		"home/**/docs": "home/ann/docs home/bob/docs home/bob/**/docs",
	} {
		if got, err := Glob("", pattern); err != nil || strings.Join(got, " ") != want {
			t.Errorf("%s is %q (%v)", pattern, got, err)
		}
	}
}

func TestPathsKeepTheirMeaning(t *testing.T) {
	enter(t, "[old] etc/data/a", "[old] etc/data/b", "~/data/stray", "release/deep/data", "release/beside", "plan [v2]", "plan v", "{x,y}")
	must(t, errors.Join(os.Symlink("release/deep", "link"), os.Symlink(".", "release/loop")))
	t.Setenv("HOME", "[old] etc")
	t.Setenv("LINK", "link")
	for _, c := range []struct{ file, text, want string }{
		{"[old] etc/backup.toml", "data/*", "[old] etc/data/a|[old] etc/data/b"},
		{"etc/backup.toml", "{/dev/null,gone}", "/dev/null|etc/gone"},
		{"", "~/data/", "[old] etc/data/|~/data/"},
		{"", "${LINK}/", "link/"},
		{"", "link/../b*", "link/../beside"},
		{"", "release/**/beside", "release/beside|release/loop/beside"},
		{"", "plan [v2]", "plan v|plan [v2]"},
		{"", "{x,y}", "{x,y}"},
	} {
		if got, err := Glob(c.file, c.text); err != nil || strings.Join(got, "|") != c.want {
			t.Errorf("%s is %q (%v)", c.text, got, err)
		}
	}
}
