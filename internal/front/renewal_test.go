package front_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// dense returns numbered files of about one size that begin with a header and don't compress, in some version.
func dense(pattern, header string, size, version, from, to int) tree {
	files := tree{}
	for i := from; i < to; i++ {
		files[fmt.Sprintf(pattern, i)] = manifesttest.File(inChunks(header + noise(size+i%20*7, version, i))...)
	}
	return files
}

func inChunks(data string) (parts []any) {
	for part := range slices.Chunk([]byte(data), 100_000) {
		parts = append(parts, string(part))
	}
	return parts
}

func jpegs(pattern string, version, from, to int) tree {
	return dense(pattern, "\xff\xd8\xff", 3000+version*2000, version, from, to)
}

// keeping marks a job's nights. A + is one that is not flagged, yet leaves its place to the last one marked with a dot.
// A ! is one that spares only others.
func keeping(nights int, save func(n int) (record.ID, *record.Snapshot)) (marks string) {
	var good record.ID
	for n := range nights {
		switch id, s := save(n); {
		case mark(s) != ".":
			marks += mark(s)
		case s.Spoiling > 0 || s.Renewal.Unusual > 0 || slices.ContainsFunc(s.Spares, func(k record.Spared) bool { return k.ID == good }):
			marks += "+"
		case len(s.Spares) > 0:
			marks += "!"
		default:
			marks, good = marks+".", id
		}
	}
	return marks
}

type nightsCase struct {
	want  string
	night func(n int) tree
}

func expectNights(t *testing.T, cases map[string]nightsCase) {
	t.Helper()
	_, h := start(t)
	for name, c := range cases {
		got := keeping(len(c.want), func(n int) (record.ID, *record.Snapshot) {
			made, _ := h.save(name, "/d", c.night(n))
			return made.ID, &made.Snapshot
		})
		if got != c.want {
			t.Errorf("%s: the nights are taken for %s, want %s", name, got, c.want)
		}
	}
}

// attacked has 30 photos, of which three a night give way to files of some name from the third night on.
func attacked(pattern string) func(int) tree {
	return func(n int) tree {
		done := min(30, max(0, n-1)*3)
		return join(jpegs("/d/a/img%d.jpg", 0, done, 30), jpegs(pattern, 1, 0, done), folder(prose, 0, 0, 1))
	}
}

func TestWhatCannotBeJudgedKeepsTheSnapshotBefore(t *testing.T) {
	inPlace, kept := attacked("/d/a/img%d.jpg"), ".."+strings.Repeat("+", 12)
	expectNights(t, map[string]nightsCase{
		"in-place":       {kept, inPlace},
		"another-name":   {kept, attacked("/d/a/x%dy.jpg")},
		"another-folder": {kept, attacked("/d/x%dy.crypt")},
	})
}

func TestOtherChangesHideNoReplacement(t *testing.T) {
	inPlace, kept := attacked("/d/a/img%d.jpg"), ".."+strings.Repeat("+", 12)
	dump := func(n int) tree { return dense(fmt.Sprint("/d/dump-", n, "-%d.gz"), "\x1f\x8b\x08", 15_000, n+2, 0, 1) }
	expectNights(t, map[string]nightsCase{
		"beside-a-dump":         {kept + strings.Repeat("+", 10), func(n int) tree { return join(attacked("/d/a/x%dy.jpg")(n), dump(n)) }},
		"from-the-second-night": {kept[1:], func(n int) tree { return inPlace(n + 1) }},
		"beside-uploads":        {kept, func(n int) tree { return join(inPlace(n), jpegs("/d/b/%d.jpg", 2, 5*n, 5*n+30)) }},
		"after-an-early-edit": {".+++++", func(n int) tree {
			edited := map[bool]int{false: 0, true: 1}[n == 1 || n == 2]
			return join(attacked("/d/a/x%dy.jpg")(2*n-1), jpegs("/d/b/%d.jpg", edited, 50, 51))
		}},
		"undone-and-again": {"..++..++", func(n int) tree {
			return inPlace([]int{0, 0, 2, 3, 0, 0, 2, 3}[n])
		}},
		"an-empty-night": {"..++s++", func(n int) tree {
			return map[bool]tree{false: inPlace(n), true: folder(prose, 0, 0, 1)}[n == 4]
		}},
		"behind-a-long-header": {"..++", func(n int) tree {
			all := tree{}
			for i := range 12 {
				all[fmt.Sprint("/d/film", i)] = manifesttest.File(noise(2000, i), noise(9000, i, min(1, max(0, n-1-i))))
			}
			return all
		}},
	})
}

func TestFilesThatAreAwayEndNoDoubt(t *testing.T) {
	docs := folder(prose, 0, 0, 300)
	photos := func(pattern string) func(int) tree {
		return func(n int) tree {
			done := max(0, n-1) * 2
			return join(jpegs("/d/a/img%d.jpg", 0, done, 12), jpegs(pattern, 1, 0, done))
		}
	}
	letters := func(n int) tree {
		all := tree{}
		for i := range 12 {
			all[fmt.Sprint("/d/a/letter", i)] = manifesttest.File(map[bool]string{false: prose(3000, 7, i), true: noise(3000, 7, i)}[i < n-1])
		}
		return all
	}
	// away has some files on all nights but the fifth and sixth.
	away := func(files, beside func(int) tree) nightsCase {
		return nightsCase{"..++++++", func(n int) tree {
			return join(docs, beside(n), map[bool]tree{false: files(n)}[n == 4 || n == 5])
		}}
	}
	inPlace, nothing := photos("/d/a/img%d.jpg"), func(int) tree { return nil }
	busy := func(n int) tree {
		return join(jpegs("/d/b/%d.jpg", 2, 5*n, 10*n+10), dense("/d/dump-%d.gz", "\x1f\x8b\x08", 60_000, 0, n, n+1))
	}
	expectNights(t, map[string]nightsCase{
		"in-place":      away(inPlace, nothing),
		"renamed":       away(photos("/d/a/x%dy.jpg"), nothing),
		"letters":       away(letters, nothing),
		"a-file-stays":  away(inPlace, func(int) tree { return jpegs("/d/a/stray%d.jpg", 0, 50, 51) }),
		"beside-a-twin": away(inPlace, func(int) tree { return jpegs("/d/a2/img%d.jpg", 2, 0, 12) }),
		"in-a-busy-job": away(inPlace, busy),
		"mended-and-moved": {"..++..", func(n int) tree {
			return join(docs, map[bool]tree{false: inPlace(n), true: jpegs("/d/b/c/x%d.jpg", 0, 0, 12)}[n >= 4])
		}},
	})
}

func TestADeletionDuringOneDoubtHidesNoOther(t *testing.T) {
	admin := startAsAdmin(t)
	for name, kind := range map[string]content{"text": prose, "photos": noise} {
		var ids []record.ID
		var got string
		for n := range 9 {
			files := join(folder(kind, 0, 0, 450), folder(noise, 1, 0, 3*min(1, n/2)))
			if n < 3 {
				files = join(files, dense("/d/old/%d", "", 300, 2, 0, 50))
			} else {
				files = join(files, folder(kind, 0, 500, 540), folder(noise, 1, 500, 500+10*max(0, n-6)))
			}
			made, _ := admin.saveWith(name, "/d", files, onDay(n))
			s := &made.Snapshot
			ids, got = append(ids, made.ID), got+fmt.Sprint(" ", max(s.Spoiling, s.Renewal.Unusual), sparedBy(s, ids))
		}
		if want := " 0 0 1 2 0b 0b 0b 1b 2b"; got != want {
			t.Errorf("%s: the doubts and the nights spared are%s, want%s", name, got, want)
		}
	}
}

func TestADoubtLeavesNoNewerFilesUnguarded(t *testing.T) {
	// Ten files are encrypted on the third night. The newer files come on the fourth, and change from the sixth on.
	amid := func(newer func(done int) tree) func(int) tree {
		return func(n int) tree {
			all := join(folder(prose, 0, 0, 400), folder(noise, 1, 0, 10*min(1, n/2)))
			return join(all, map[bool]tree{true: newer(min(20, 10*max(0, n-4)))}[n >= 3])
		}
	}
	expectSpares(t, nil, map[string]nightsCase{
		"encrypted": {",,,,,e,e,e", amid(func(done int) tree { return join(folder(prose, 0, 500, 520), folder(noise, 1, 500, 500+done)) })},
		"and-renamed": {",,,,,e,e,e", amid(func(done int) tree {
			return join(jpegs("/d/a/%d.jpg", 0, done, 20), dense("/d/a/%d.jpg.locked", "", 3016, 1, 0, done))
		})},
		"replaced": {",,,,,,,", amid(func(done int) tree { return join(folder(prose, 0, 500, 520), folder(prose, 1, 500, 500+done)) })},
		"deleted":  {",,,,,,,", amid(func(done int) tree { return folder(prose, 0, 500+done, 520) })},
		"old-ones": {",,,,,,,", amid(func(done int) tree { return folder(noise, 1, 10, 10+done) })},
	})
}

func TestACrowdOfEditedFilesOfTheSameSizeHidesNoReplacement(t *testing.T) {
	expectNights(t, map[string]nightsCase{"crowd": {"..++", func(n int) tree {
		all := join(jpegs("/d/img%d.jpg", 0, 0, 10), dense("/d/img%d.jpg", "", 3016, 1, 0, max(0, n-1)))
		for i := range 800 {
			all[fmt.Sprint("/d/log", i)] = manifesttest.File(strings.Repeat(fmt.Sprintf("log %4d is as it was\n", i), 140) + fmt.Sprint(n))
		}
		return all
	}}})
}

func TestContentThatRotatesKeepsNoSnapshot(t *testing.T) {
	const gz = "\x1f\x8b\x08"
	docs := folder(prose, 0, 0, 50)
	expectNights(t, map[string]nightsCase{
		"uploads": {"............", func(n int) tree { return jpegs("/d/%d.jpg", 0, 3*n, 3*n+30) }},
		"uploads-vary": {"............", func(n int) tree {
			first := []int{0, 3, 7, 7, 7, 12, 14, 18, 21, 21, 21, 25}[n]
			return jpegs("/d/%d.jpg", 0, first, first+30)
		}},
		"logs-are-renumbered": {".+......", func(n int) tree {
			all := tree{}
			for age := range 12 {
				all[fmt.Sprintf("/d/log.%d.gz", age)] = manifesttest.File(gz + noise(3000+(n+12-age)%5*400, n-age))
			}
			return all
		}},
		"dumps-begin-to-rotate": {"....+++++++++++...", func(n int) tree {
			return join(docs, dense("/d/dump-%d.gz", gz, 3000, 0, max(0, n-3), n+1))
		}},
		"a-dump-grows":       {"............", func(n int) tree { return join(docs, dense("/d/dump-%d.gz", gz, 9000+500*n, 0, n, n+1)) }},
		"photos-are-added":   {".....", func(n int) tree { return jpegs("/d/%d.jpg", 0, 0, 30+3*n) }},
		"photos-are-deleted": {".....", func(n int) tree { return jpegs("/d/%d.jpg", 0, max(0, n-1)*2, 30) }},
		"photos-are-moved": {".....", func(n int) tree {
			return join(docs, jpegs("/d/a/%d.jpg", 0, max(0, n-1)*3, 30), jpegs("/d/x%dy.jpg", 0, 0, max(0, n-1)*3))
		}},
	})
}

func TestADumpIsNotTakenForRansomware(t *testing.T) {
	docs := folder(prose, 0, 0, 50)
	// besideMail has so many days of gzip dumps, and one more encrypted file of their size each night.
	besideMail := func(days, mails int) func(int) tree {
		return func(n int) tree {
			return join(dense("/d/dump-%d.gz", "\x1f\x8b\x08", 3000, 0, 10*n, 10*(n+days)), dense("/d/mail-%d.gpg", "", 3100, 1, 0, 10*max(0, n+mails)))
		}
	}
	expectNights(t, map[string]nightsCase{
		"of-one-size":      {".?...", func(n int) tree { return tree{"/d/dump": large(noise, n)} }},
		"beside-documents": {".+......", func(n int) tree { return join(docs, dense("/d/dump%d", "", 9000, n, 0, 1)) }},
		"beside-mail":      {"........", besideMail(4, 1)},
		"beside-new-mail":  {".?.....", besideMail(1, -2)},
		"turned-into-mail": {".?.+r", func(n int) tree {
			if n < 3 {
				return dense("/d/dump-%d.gz", "\x1f\x8b\x08", 3000, 0, 10*n, 10*n+10)
			}
			return dense("/d/mail-%d.gpg", "", 3100, 1, 0, 10)
		}},
		"beside-an-attack": {".+.+++++", func(n int) tree {
			return join(dense("/d/%d.raw", "", 600, 0, 0, 30), dense("/d/%d.raw", "", 600, 1, 0, max(0, n-2)), dense("/d/dump%d", "", 9000, n, 0, 1))
		}},
	})
}

func startAsAdmin(t *testing.T) host {
	s, _ := start(t)
	return host{client.New("a", s.Mesh.Client(s.Mesh.Admin(), rpc.Options{Site: "a"}), []string{s.Nodes[0].Addr}), t}
}

// onDay dates a snapshot, as only an administrator may.
func onDay(n int) func(*api.CommitRequest) {
	return func(req *api.CommitRequest) { req.Time = time.Now().AddDate(0, 0, n-20) }
}

func TestOneEditedPhotoKeepsASnapshotForDays(t *testing.T) {
	admin := startAsAdmin(t)
	got := keeping(13, func(n int) (record.ID, *record.Snapshot) {
		files := join(jpegs("/d/%d.jpg", 0, 0, 50), jpegs("/d/%d.jpg", 1, 0, min(1, n/2)))
		made, _ := admin.saveWith("photos", "/d", files, onDay(n))
		return made.ID, &made.Snapshot
	})
	if want := "..+++++++++.."; got != want {
		t.Errorf("the nights are taken for %s, want %s", got, want)
	}
}
