package filter

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

func TestPatterns(t *testing.T) {
	for _, c := range []struct {
		patterns, path string
		want           bool
	}{
		{"*.go", "/a/b/c.go", true},
		{"*.go", "/a/b/c.gone", false},
		{"b", "/a/b/c", true},
		{"b/", "/a/b", true},
		{"/b", "/a/b", false},
		{"/a/b", "/a/b/c", true},
		{"/a/b", "/a", false},
		{"a/*/d", "/x/a/b/d", true},
		{"a/*/d", "/x/a/b/c/d", false},
		{"a/**/d", "/x/a/b/c/d", true},
		{"a/**/d", "/x/a/d", true},
		{"a/**/a/b", "/a/a/a/b", true},
		{"**/**/x", "/x", true},
		{`a\*`, "/a*", true},
		{`a\*`, "/ab", false},
		{"/h/* !/h/docs", "/h/music/a", true},
		{"/h/* !/h/docs", "/h/docs/a", false},
		{"/h/* !/h/docs *.bak", "/h/docs/a.bak", true},
		{"*.GO", "/a.go", false},
		{"caf\xe9", "/caf\xe9", true},
		{"", "/a", false},
		{"/p/plan[v2].txt", "/p/plan[v2].txt", true},
		{"/p/plan[v2].txt", "/p/planv.txt", true},
		{"{a,b}.txt", "/{a,b}.txt", true},
		{`a\x2db`, `/a\x2db`, true},
		{"~$*", "/a/~$report.docx", true},
		{"./a", "/a", true},
		{"./a", "/b/a", false},
	} {
		var p Patterns
		for _, pattern := range strings.Fields(c.patterns) {
			if err := p.Add(pattern, false); err != nil {
				t.Fatal(err)
			}
		}
		if got := p.Match(c.path); got != c.want {
			t.Errorf("%q on %q = %v, want %v", c.patterns, c.path, got, c.want)
		}
	}
}

func TestALineMeansWhatItSeemsToOrIsRefused(t *testing.T) {
	t.Setenv("HOME", "/home/ann")
	for _, line := range []string{"~/secret", "$HOME/secret", "${HOME}/secret", "/mnt/snap/secret"} {
		p := Patterns{Aliases: []Alias{{"/mnt/snap", "/home/ann"}}}
		if err := p.AddList(strings.NewReader(line), false, nil); err != nil || !p.Match("/home/ann/secret") || p.Match("/secret") {
			t.Errorf("%s does not match the secret alone (%v)", line, err)
		}
	}
	for _, line := range []string{
		"$UNSET_NAME/*", "/a/${UNSET_NAME}x", "~", "~no-such-user/x", "../x", `"my files"`, "'*.o'", "- *.o", "sh:**/x",
		"*.o # objects", `C:\Users`, `Documents\Tax`, "%APPDATA%/x", `.*\.log$`, "!keep", "\u200b*.o",
	} {
		if err := new(Patterns).AddList(strings.NewReader(line), false, nil); err == nil {
			t.Errorf("%s passed in silence", line)
		}
	}
}

func TestSelectorTellsWhichPatternsWereNotUsed(t *testing.T) {
	var s Selection
	for _, pattern := range []string{"/a", "/b/typo", "*.txt"} {
		if err := s.Include.Add(pattern, false); err != nil {
			t.Fatal(err)
		}
	}
	selector := s.Below(1)
	for path, want := range map[string]bool{"/top/a/x": true, "/top/b": false, "/top/b/c.txt": true, "/a": false} {
		if selected, _ := selector.Select(manifest.NewPath(path), false); selected != want {
			t.Errorf("%s selected = %v", path, selected)
		}
	}
	if unused := s.Include.Unused(); !slices.Equal(unused, []string{"/b/typo"}) {
		t.Errorf("unused: %q", unused)
	}
}

func TestIgnoreCaseAndBadPattern(t *testing.T) {
	var p Patterns
	if err := p.Add("Temp/*.JPG", true); err != nil || !p.Match("/TEMP/a.jpg") {
		t.Errorf("no match in another case (%v)", err)
	}
	if err := p.AddList(strings.NewReader("ok\n[a-\n"), false, func(error) {}); err == nil || !strings.Contains(err.Error(), "line 2") {
		t.Errorf("a malformed pattern gave %v", err)
	}
}

func TestListSavedOnWindows(t *testing.T) {
	t.Setenv("SCRATCH", "/scratch")
	const clean = "*.tmp\n# note\n\n  größe  \n$SCRATCH/a\n$RECYCLE.BIN\ncost$$\n"
	crlf := strings.ReplaceAll(clean, "\n", "\r\n")
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(crlf)
	if err != nil {
		t.Fatal(err)
	}
	for _, list := range []string{clean, crlf, "\ufeff" + crlf, utf16} {
		var p Patterns
		if err := p.AddList(strings.NewReader(list), false, func(error) {}); err != nil {
			t.Fatal(err)
		}
		for path, want := range map[string]bool{"/a.tmp": true, "/größe": true, "/scratch/a": true, "/cost$": true, "/$RECYCLE.BIN/x": true, "/# note": false, "/etc": false} {
			if p.Match(path) != want {
				t.Errorf("list %q: %s matched = %v", list, path, !want)
			}
		}
	}
	if err := new(Patterns).AddList(strings.NewReader(utf16[2:]), false, func(error) {}); err == nil {
		t.Error("UTF-16 without a mark was read as patterns that match nothing")
	}
}

func TestPathLists(t *testing.T) {
	dir := t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	for _, name := range []string{"a.db", "b.db", "[x]"} {
		if err := os.WriteFile(in(name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	got, err := GlobbedPaths(strings.NewReader("# c\n" + in("*.db") + "\n" + in("[x]") + "\n" + in("gone")))
	if want := []string{in("a.db"), in("b.db"), in("[x]"), in("gone")}; err != nil || !slices.Equal(got, want) {
		t.Errorf("globbed = %q, %v", got, err)
	}
	if got, err = VerbatimPaths(strings.NewReader("# a \r\n\n*\xff\n")); err != nil || !slices.Equal(got, []string{"# a ", "*\xff"}) {
		t.Errorf("verbatim = %q, %v", got, err)
	}
	if got, err = RawPaths(strings.NewReader("a\nb\x00c\x00")); err != nil || !slices.Equal(got, []string{"a\nb", "c"}) {
		t.Errorf("raw = %q, %v", got, err)
	}
	if _, err = RawPaths(strings.NewReader("a\x00cut sho")); err == nil {
		t.Error("a truncated raw list was accepted")
	}
}

func FuzzList(f *testing.F) {
	f.Add("a/**/[b-c]\n!x\n", "/a/q/b")
	f.Fuzz(func(t *testing.T, list, path string) {
		var p Patterns
		if p.AddList(strings.NewReader(list), false, func(error) {}) == nil && p.Match(path) && p.Empty() {
			t.Error("no patterns, yet a match")
		}
	})
}
