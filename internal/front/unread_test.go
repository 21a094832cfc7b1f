package front_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
)

func unreadable(path string, item manifesttest.Item) tree {
	return tree{path: item.With(func(e *manifest.Entry) { e.Omitted = "permission denied" })}
}

func asPartial(req *api.CommitRequest) { req.Omitted = 1 }

// sparedBy names with letters, from a for the first of ids, those that s spares.
func sparedBy(s *record.Snapshot, ids []record.ID) string {
	var nights []byte
	for _, k := range s.Spares {
		nights = append(nights, byte('a'+slices.Index(ids, k.ID)))
	}
	slices.Sort(nights)
	return string(nights)
}

// expectSpares wants what each night spares, with commas between.
func expectSpares(t *testing.T, edit func(*api.CommitRequest), cases map[string]nightsCase) {
	t.Helper()
	_, h := start(t)
	for name, c := range cases {
		var ids []record.ID
		var got []string
		for n := range strings.Count(c.want, ",") + 1 {
			made, _ := h.saveWith(name, "/d/way/source", c.night(n), edit)
			ids, got = append(ids, made.ID), append(got, sparedBy(&made.Snapshot, ids))
		}
		if got := strings.Join(got, ","); got != c.want {
			t.Errorf("%s: the nights spare %s, want %s", name, got, c.want)
		}
	}
}

func TestAPartialSnapshotSparesTheLastWithWhatItCouldNotRead(t *testing.T) {
	docs, mail, file := folder(prose, 0, 0, 100), letters("/d/mail/%d", 0, 2), manifesttest.File()
	closed, moved := unreadable("/d/mail", manifesttest.Dir()), unreadable("/d/new/mail", manifesttest.Dir())
	nights := func(each ...tree) func(int) tree { return func(n int) tree { return join(docs, each[n]) } }
	dated := func(nsec uint32) manifesttest.Item {
		return manifesttest.Dir().With(func(e *manifest.Entry) { e.ModTime.Nsec = nsec })
	}
	listed := unreadable("/d/new/mail/0", manifesttest.Item{})
	inOld, enclosed := join(tree{"/d/old": dated(1)}, letters("/d/old/mail/%d", 0, 2)), unreadable("/d/new", dated(1))
	expectSpares(t, asPartial, map[string]nightsCase{
		"moved-and-only-listed": {",a,a,a,", nights(mail, unreadable("/d/mail/0", manifesttest.Item{}), listed, listed, nil)},
		"moved-and-enclosed":    {",a,a,a,", nights(inOld, moved, enclosed, enclosed, letters("/d/new/mail/%d", 0, 2))},
		"another-is-closed":     {",", nights(inOld, unreadable("/d/new", dated(2)))},
		"copies-of-one-time": {",,,", func(n int) tree {
			old := fmt.Sprint("/d/copy", n)
			return join(docs, tree{old: dated(1)}, letters(old+"/%d", 0, 2), unreadable(fmt.Sprint("/d/copy", n+1), dated(1)))
		}},
		"a-folder":         {",,b,b,,e", nights(mail, mail, closed, closed, mail, closed)},
		"a-source":         {",a,a", nights(mail, unreadable("/d/mail", manifesttest.Item{}), closed)},
		"half-a-listing":   {",a", nights(mail, join(closed, letters("/d/mail/%d", 0, 1)))},
		"one-file-first":   {",a,ab,ab", nights(mail, join(mail, unreadable("/d/mail/0", file)), closed, closed)},
		"a-dangling-link":  {",a", nights(letters("/d/way/source/%d", 0, 2), tree{"/d/way": manifesttest.Symlink("/share")})},
		"deleted":          {",,", nights(mail, nil, nil)},
		"closed-then-gone": {",a,", nights(mail, closed, nil)},
		"a-symlink":        {",a,a", nights(tree{"/d/mail/0": manifesttest.Symlink("1")}, closed, closed)},
		"an-empty-file":    {",a,a", nights(tree{"/d/mail/0": file}, closed, closed)},
		"never-read":       {",", nights(unreadable("/d/mail/0", file), closed)},
		"moved":            {",a,a,a,", nights(mail, closed, moved, moved, letters("/d/new/mail/%d", 0, 2))},
		"moved-at-once":    {",a,a,", nights(letters("/d/old/mail/%d", 0, 2), moved, moved, nil)},
		"an-old-namesake":  {",", nights(join(mail, moved), moved)},
		"a-new-namesake":   {",", nights(mail, unreadable("/d/new/mail", manifesttest.Dir().With(func(e *manifest.Entry) { e.ModTime.Sec++ })))},
		"only-attributes":  {",", nights(mail, join(mail, closed))},
		"a-new-name-each-night": {",,,", func(n int) tree {
			return join(docs, unreadable(fmt.Sprint("/d/core.", n), file))
		}},
		"another-is-locked-each-night": {",a,b,c", func(n int) tree {
			return join(docs, unreadable(fmt.Sprint("/d/file", n), file))
		}},
		"a-ninth-outlasts-eight": {",a,ab,abc,abcd,abcde,abcdef,abcdefg,abcdefgh,bcdefghi,bcdefghi,acdefghi,a,a", func(n int) tree {
			all := docs
			for i := range 9 {
				dir := fmt.Sprint("/d/home", i)
				if mended := i == 1 && n > 10 || i > 1 && n > 11; i < n && !mended {
					all = join(all, unreadable(dir, manifesttest.Dir()))
				} else {
					all = join(all, letters(dir+"/%d", 0, 1+min(i, 1)))
				}
			}
			return all
		}},
		"one-more-each-night": {",a,ab,abc,abcd,abcde,abcdef,abcdefg,abcdefgh,acdefghi,adefghij", func(n int) tree {
			all := join(docs, map[bool]tree{false: mail, true: closed}[n > 0])
			for i := range n {
				all = join(all, unreadable(fmt.Sprint("/d/file", i), file))
			}
			return all
		}},
	})
}
