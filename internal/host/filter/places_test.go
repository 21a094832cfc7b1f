//go:build unix

package filter

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestPatternMaySpellOutTheFolderOrTheTarget(t *testing.T) {
	t.Chdir("/")
	for _, c := range []struct{ patterns, yes, no string }{
		{"/uploads", "/uploads", "/a/uploads"},
		{"/srv/shop/uploads", "/uploads", "/a/uploads /index"},
		{"/srv/*/uploads", "/uploads", "/a/uploads"},
		{"/*/*/uploads", "/uploads /a/b/uploads", "/a/uploads"},
		{"/srv/**/uploads", "/uploads /a/uploads", "/index"},
		{"shop/uploads", "/uploads /a/shop/uploads", "/a/uploads"},
		{"srv/**/uploads", "/uploads /a/uploads", "/index"},
		{"/mnt/*/uploads", "/uploads", "/a/uploads"},
		{"new/uploads", "/uploads", "/a/uploads"},
		{"./mnt/new/uploads", "/uploads /mnt/new/uploads", "/a/uploads"},
		{"/srv/shop/* !/srv/*/index", "/uploads", "/index"},
		{"/srv/shop/**", "/index", ""},
		// These are not about all that is restored.
		{"shop new /mnt /mnt/* /mnt/** /mnt/*/* shop/** mnt/**/index /*/*/ ./uploads/x", "", "/index /uploads"},
	} {
		p := Patterns{LeavesOut: true, Folder: "/srv/shop", Target: "/mnt/new"}
		expect(t, &p, c.patterns, c.yes, c.no)
	}
}

func TestOnlyAPatternThatChoosesMatchesItsOwnSpelling(t *testing.T) {
	expect(t, &Patterns{LeavesOut: true}, `r[0-9] {a,b} u\x2dv`, `/r1 /a /u\x2dv`, "/r[0-9] /{a,b} /ux2dv")
	expect(t, &Patterns{LeavesOut: true}, "r* !r[0-9]", "/rr", "/r1 /r[0-9]")
	expect(t, &Patterns{}, "r* !r[0-9]", "/rr /r[0-9]", "/r1")
}

func TestFoldersThatAPatternDoesNotWriteAreNoPatterns(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "[a]{b,c}")
	if err := os.Mkdir(dir, 0o755); err != nil {
		t.Fatal(err)
	}
	t.Chdir(dir)
	t.Setenv("HOME", "/[home]")
	p := Patterns{LeavesOut: true, Relative: Absolute, Aliases: []Alias{{dir, "/[to]"}}}
	expect(t, &p, "./cache {~/x,~/y}", dir+"/cache /[to]/cache /[home]/x /[home]/y", filepath.Dir(dir)+"/ab/cache /t/cache /h/x")
}

func TestEitherCaseKeepsBytesThatAreNotUTF8(t *testing.T) {
	var p Patterns
	if err := p.Add("\xf2\xe5É*", true); err != nil || !p.Match("/\xf2\xe5é.TXT") || p.Match("/\xef\xebé") || p.Match("/\ufffd\ufffdé") {
		t.Errorf("it does not match its own bytes alone (%v)", err)
	}
}

func expect(t *testing.T, p *Patterns, patterns, yes, no string) {
	t.Helper()
	for pattern := range strings.FieldsSeq(patterns) {
		if err := p.Add(pattern, false); err != nil {
			t.Fatal(err)
		}
	}
	for want, paths := range map[bool]string{true: yes, false: no} {
		for path := range strings.FieldsSeq(paths) {
			if p.Match(path) != want {
				t.Errorf("%s on %s: want %v", patterns, path, want)
			}
		}
	}
}

func TestAWildcardMatchesTheRealPathOfASource(t *testing.T) {
	for _, c := range []struct{ patterns, yes, no string }{
		{"/mnt/snap-*/keys", "/home/keys", "/home/ann/keys"},
		{"snap-0131/keys", "/home/keys", "/home/ann/keys"},
		{"/mnt/snap-*/**/keys", "/home/keys /home/ann/keys", "/home/ann"},
		// These are not about the source.
		{"/mnt/snap-* /mnt/snap-*/* /mnt/**/keys mnt/**/keys /*/*/keys /mnt/*/keys mnt/*/keys", "", "/home/keys"},
	} {
		expect(t, &Patterns{LeavesOut: true, Aliases: []Alias{{"/mnt/snap-0131", "/home"}}}, c.patterns, c.yes, c.no)
	}
}

func TestAVariableThatIsSetMayBePartOfAName(t *testing.T) {
	t.Setenv("STAGE", "prod")
	expect(t, &Patterns{LeavesOut: true}, `/a/$STAGE.key /b/\$STAGE.key /$RECYCLE.BIN`, "/a/prod.key /a/$STAGE.key /b/$STAGE.key /$RECYCLE.BIN", "/b/prod.key")
}

func TestALeadingWildcardStandsForAFolder(t *testing.T) {
	expect(t, &Patterns{LeavesOut: true}, "/*/*/keys /*/tmp", "/home/ann/keys /var/tmp", "/home/keys /tmp")
}
