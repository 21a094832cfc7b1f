//go:build linux

package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// smallTree fills the host's folder, and returns a function that writes a list beside it.
func (w *world) smallTree() (list func(text string) string) {
	for _, name := range []string{"a.txt", "B.LOG", "cache/blob", "skip/.nobackup", "skip/x"} {
		w.write(filepath.Join(w.source, name), name)
	}
	w.write(filepath.Join(w.source, "cache/CACHEDIR.TAG"), "Signature: 8a477f597d28d172789f06886806bc55")
	w.write(filepath.Join(w.source, "large"), strings.Repeat("x", 2000))
	return func(text string) string {
		return w.write(filepath.Join(w.t.TempDir(), "list"), strings.ReplaceAll(text, "@", w.source))
	}
}

// filesIn names the files below a folder, in order.
func (w *world) filesIn(dir string) string {
	var files []string
	for path, description := range w.list(dir) {
		if description[0] == '-' {
			files = append(files, path)
		}
	}
	slices.Sort(files)
	return strings.Join(files, " ")
}

func TestEachOptionChoosesItsFiles(t *testing.T) {
	w := start(t, 1, 3)
	list := w.smallTree()
	const all = "B.LOG a.txt cache/CACHEDIR.TAG cache/blob large skip/.nobackup skip/x"
	without := func(name string) string { return strings.Join(strings.Fields(strings.Replace(all, name, "", 1)), " ") }
	restored := func(id string, flags ...string) string {
		target := t.TempDir()
		w.say(0, append([]string{"restore", id + ":" + w.source, "--target", target}, flags...)...)
		return w.filesIn(target)
	}
	type option struct {
		args []string
		want string
	}
	excludes := []option{
		{[]string{"--exclude", "*.log"}, all},
		{[]string{"--iexclude", "*.log"}, without("B.LOG")},
		{[]string{"--exclude-file", list("# comment\n*.txt\n")}, without("a.txt")},
		{[]string{"--iexclude-file", list("A.TXT\n")}, without("a.txt")},
	}
	for _, o := range append(excludes,
		option{[]string{"--exclude-caches"}, without("cache/blob")},
		option{[]string{"--exclude-if-present", ".nobackup"}, without("skip/x")},
		option{[]string{"--exclude-if-present", ".nobackup:other header"}, all},
		option{[]string{"--exclude-larger-than", "1K"}, without("large")},
		option{[]string{"-x", "--no-cache", "--force"}, all},
	) {
		if got := restored(w.backupExits(0, append(o.args, w.source)...).ID); got != o.want {
			t.Errorf("backup %q saved %s", o.args, got)
		}
	}
	for _, o := range []option{
		{[]string{"--files-from", list("# comment\n@/*.txt\n@/large\n")}, "a.txt large"},
		{[]string{"--files-from-verbatim", list("@/skip/x\n")}, "skip/x"},
		{[]string{"--files-from-raw", list("@/B.LOG\x00@/large\x00")}, "B.LOG large"},
	} {
		if got := restored(w.backupExits(0, o.args...).ID); got != o.want {
			t.Errorf("backup %q saved %s", o.args, got)
		}
	}
	id := w.backupExits(0, w.source).ID
	for _, o := range append(excludes,
		option{[]string{"--include", "/cache", "--exclude", "blob"}, "cache/CACHEDIR.TAG"},
		option{[]string{"--iinclude", "*.log"}, "B.LOG"},
		option{[]string{"--include-file", list("large\n")}, "large"},
		option{[]string{"--iinclude-file", list("LARGE\n")}, "large"},
		option{[]string{"--dry-run"}, ""},
	) {
		if got := restored(id, o.args...); got != o.want {
			t.Errorf("restore %q wrote %s", o.args, got)
		}
	}
}

func TestEachOverwritePolicyKeepsWhatItShould(t *testing.T) {
	w := start(t, 1, 3)
	w.smallTree()
	id := w.backupExits(0, w.source).ID
	original, err := os.Stat(filepath.Join(w.source, "a.txt"))
	w.check(err)
	for _, c := range []struct {
		policy string
		age    time.Duration
		want   string
	}{
		{"always", 0, "a.txt"}, {"if-changed", 0, "other"}, {"if-changed", -time.Hour, "a.txt"},
		{"if-newer", -time.Hour, "other"}, {"if-newer", time.Hour, "a.txt"}, {"never", time.Hour, "other"},
	} {
		target := t.TempDir()
		path := w.write(filepath.Join(target, "a.txt"), "other")
		w.check(os.Chtimes(path, time.Time{}, original.ModTime().Add(-c.age)))
		w.say(0, "restore", id+":"+w.source, "--target", target, "--overwrite", c.policy)
		if got, _ := os.ReadFile(path); string(got) != c.want {
			t.Errorf("--overwrite %s left %q in a file that was older by %s", c.policy, got, c.age)
		}
	}
}

func TestLatestWarnsOfASibling(t *testing.T) {
	w := start(t, 2, 3)
	for i, site := range w.Sites {
		kill(w.Sites[1-i].Nodes...)
		w.heal(site)
		w.backup(site)
	}
	w.heal(w.Sites[0])
	w.awaitAll(w.Sites...)
	if _, said := w.say(0, "ls", "latest"); !strings.Contains(said, "latest at ") || !strings.Contains(said, "it has a sibling") {
		t.Errorf("it said %q", said)
	}
}

func TestTagsAndPathsChooseSnapshots(t *testing.T) {
	w := start(t, 1, 3)
	w.smallTree()
	file := filepath.Join(w.source, "a.txt")
	ab := w.backupExits(0, w.source, "--tag", "a,b").ID
	a := w.backupExits(0, file, "--tag", "a").ID
	c := w.backupExits(0, w.source, "--tag", "c").ID
	other := w.backupExits(0, w.source, "--dataset", "other").ID
	for _, o := range []struct{ args, want []string }{
		{[]string{"--tag", "a"}, []string{ab, a}},
		{[]string{"--tag", "a,b"}, []string{ab}},
		{[]string{"--tag", "b", "--tag", "c"}, []string{ab, c}},
		{[]string{"--tag", ""}, []string{other}},
		{[]string{"--path", file}, []string{a}},
		{[]string{"--path", w.source + "/", "--dataset", "default"}, []string{ab, c}},
		{[]string{"--latest", "2"}, []string{a, c, other}},
		{[]string{"latest", ab[:8], "--dataset", "default"}, []string{ab, c}},
	} {
		out, _ := w.say(0, append([]string{"snapshots", "--json"}, o.args...)...)
		var listed []struct{ ID string }
		w.check(json.Unmarshal([]byte(out), &listed))
		if !slices.EqualFunc(listed, o.want, func(s struct{ ID string }, id string) bool { return s.ID == id }) {
			t.Errorf("snapshots %q listed %v, want %v", o.args, listed, o.want)
		}
	}
	for _, o := range []struct {
		args []string
		want string
	}{
		{[]string{"ls", "latest", "--tag", "a"}, a},
		{[]string{"restore", "latest", "--tag", "a", "--path", w.source, "--target", t.TempDir()}, ab},
		{[]string{"dump", "latest", file, "--path", file}, a},
		{[]string{"diff", ab, "latest"}, c},
		{[]string{"diff", "latest", ab}, c},
	} {
		if _, said := w.say(0, o.args...); !strings.Contains(said, " is "+o.want[:8]) {
			t.Errorf("%q did not choose %s: %s", o.args, o.want[:8], said)
		}
	}
	if out, _ := w.say(0, "find", "a.txt", "--tag", "c"); strings.Count(out, file) != 1 || !strings.Contains(out, c[:8]) {
		t.Errorf("find gave %s", out)
	}
	if _, said := w.say(1, "snapshots", "latest"); !strings.Contains(said, "several datasets") {
		t.Errorf("latest among two datasets: %s", said)
	}
	w.say(1, "snapshots", "nothing")
	w.say(1, "snapshots", "")
	w.say(1, "ls", "latest", "--tag", "none")
	w.say(1, "ls", c, "--tag", "a")
}

func TestQuietCommandsSayOnlyWhatIsWrong(t *testing.T) {
	w := start(t, 1, 3)
	list := w.smallTree()
	if out, said := w.say(0, "backup", "-q", w.source); out+said != "" {
		t.Errorf("backup said %q", out+said)
	}
	if out, said := w.say(0, "backup", "-q", w.source, "--exclude-file", list("*.o\nB\xfcro\n")); out != "" || !strings.Contains(said, "line 2 is not UTF-8") {
		t.Errorf("with a list saved as ANSI, backup said %q", out+said)
	}
	if out, _ := w.say(0, "restore", "-q", "latest", "--target", t.TempDir()); out != "" {
		t.Errorf("restore said %q", out)
	}
}
