package glob

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestMatch(t *testing.T) {
	for _, c := range []struct{ pattern, yes, no string }{
		{"db-[!1]", "db-2 db-!", "db-1 db-22"},
		{"db-[^1]", "db-2", "db-1"},
		{"db-[[:digit:]]", "db-7", "db-d db-d]"},
		{"[![:upper:]]*", "web é", "Web É"},
		{"a[-_]b", "a-b a_b", "a.b"},
		{"a[_-]b", "a-b a_b", "a.b"},
		{"[]x]", "] x", "y"},
		{"[!]x]", "y", "] x"},
		{"{db,web}-*", "db-1 web-", "mail-1"},
		{"db-{1..3}", "db-1 db-3", "db-4 db-{1..3}"},
		{"db-{08..11}", "db-08 db-11", "db-8"},
		{"{a,b{c,d}}x{,y}", "ax bdxy", "bx"},
		{"{a..c}", "b", "d"},
		{"{0A1B}", "{0A1B}", "0A1B"},
		{`\{a,b}`, "{a,b}", "a"},
		{`\*`, "*", "a"},
		{"*(1).txt", "a(1).txt", "1.txt"},
		{"*a*b?", ".aabbé ab\xff", "ab a/bc"},
	} {
		for want, names := range map[bool]string{true: c.yes, false: c.no} {
			for name := range strings.FieldsSeq(names) {
				if Match(c.pattern, name) != want {
					t.Errorf("%q on %q: want %v (%v)", c.pattern, name, want, Check(c.pattern))
				}
			}
		}
	}
}

func TestRefused(t *testing.T) {
	for _, pattern := range []string{
		"", "a[", "*[", "[!]", `a\`, "[9-1]", "[:digit:]", "[[:digits:]]", "[[=a=]]", "[[.a.]]", "@(a|b)", "db-!(1)", "+(a|b)",
		"{1..9..2}", "{1..99999}", "{A..z}", strings.Repeat("{a,b}", 30),
	} {
		if Check(pattern) == nil {
			t.Errorf("%q is accepted", pattern)
		}
	}
}

func TestAgreesWithBash(t *testing.T) {
	if _, err := exec.LookPath("bash"); err != nil {
		t.Skip("no bash")
	}
	parts := rapid.SampledFrom([]string{"a", "b", "1", "-", "*", "?", "[", "]", "[!", "[^", "[[:digit:]", "a-c", `\*`, `\]`})
	names := []string{"a", "b", "c", "1", "-", "]", "[", "!", "*", "ab", "a1", "a-", "1]", "ba1", "a-c"}
	rapid.Check(t, func(t *rapid.T) {
		pattern := strings.Join(rapid.SliceOfN(parts, 1, 5).Draw(t, "parts"), "")
		p, err := Compile(pattern)
		if err != nil {
			return
		}
		script := `p=$1; shift; for n; do case $n in $p) echo "$n";; esac; done`
		out, err := exec.Command("bash", append([]string{"-c", script, "bash", pattern}, names...)...).Output()
		got := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !p.Match(name) })
		if err != nil || !slices.Equal(got, strings.Fields(string(out))) {
			t.Fatalf("%q matches %q, and in bash %q (%v)", pattern, got, out, err)
		}
	})
}

func TestFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, name := range []string{"a1", "a2", "b[1]"} {
		if err := os.WriteFile(name, nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for pattern, want := range map[string]string{"./a[!1]": "./a2", "?*1*": "a1 b[1]", "{a1,b*}": "a1 b[1]", "?[[]1]": "b[1]"} {
		var got []string
		choices, err := Expand(pattern)
		for _, choice := range choices {
			found, failed := Files(filepath.FromSlash(choice))
			got, err = append(got, found...), errors.Join(err, failed)
		}
		if err != nil || strings.Join(got, " ") != filepath.FromSlash(want) {
			t.Errorf("%q finds %q, %v", pattern, got, err)
		}
	}
}

func TestAPatternCostsLittleHoweverItIsWritten(t *testing.T) {
	if err := Check("{0..999}" + strings.Repeat("?", 4000)); err == nil {
		t.Error("a pattern that stands for four million terms is accepted")
	}
	const ranged = "depot-{000..999}"
	if !Match(ranged, "depot-417") {
		t.Error("the range does not match")
	}
	if n := testing.AllocsPerRun(10, func() { Match(ranged, "web") }); n > 100 {
		t.Errorf("each match allocates %v times", n)
	}
}
