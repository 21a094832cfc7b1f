package front_test

import (
	"compress/gzip"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

type tree = manifesttest.Tree

// A content makes so many bytes, the same for the same seed.
type content func(size int, seed ...int) string

// noise is like a photo, or like what ransomware leaves.
func noise(size int, seed ...int) string {
	var key [32]byte
	copy(key[:], fmt.Sprint(seed))
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data)
	return string(data)
}

func prose(size int, seed ...int) string {
	return hex.EncodeToString([]byte(noise(size/2, append(seed, -1)...)))
}

// folder returns the files from one number up to another, in some version.
func folder(kind content, version, from, to int) tree {
	files := tree{}
	for i := from; i < to; i++ {
		files[fmt.Sprintf("/d/file%d", i)] = manifesttest.File(kind(600, version, i))
	}
	return files
}

// letters returns numbered files that share most of their text.
func letters(pattern string, from, to int) tree {
	files := tree{}
	for i := from; i < to; i++ {
		files[fmt.Sprintf(pattern, i)] = manifesttest.File(prose(800) + prose(200, i))
	}
	return files
}

func join(trees ...tree) tree {
	all := tree{}
	for _, t := range trees {
		maps.Copy(all, t)
	}
	return all
}

// large returns a file of 1.2 MB in 40 chunks, and whatever follows them.
func large(kind content, version int, tail ...any) manifesttest.Item {
	var parts []any
	for i := range 40 {
		parts = append(parts, kind(30_000, version, i))
	}
	return manifesttest.File(append(parts, tail...)...)
}

func mark(s *record.Snapshot) string {
	switch {
	case s.Shrunken && s.Rewritten:
		return "b"
	case s.Shrunken:
		return "s"
	case s.Rewritten && s.Unproven:
		return "R"
	case s.Rewritten:
		return "r"
	case s.Unproven:
		return "?"
	}
	return "."
}

func TestWhatEachNightIsTakenFor(t *testing.T) {
	_, h := start(t)
	docs, photos := folder(prose, 0, 0, 20), folder(noise, 0, 0, 20)
	ruined := func(files int) tree { return folder(noise, 9, 0, files) }
	holes := tree{}
	for path := range docs {
		holes[path] = manifesttest.File(600)
	}
	logs, zipped := tree{}, tree{}
	for i := range 20 {
		var out strings.Builder
		w := gzip.NewWriter(&out)
		_, _ = io.WriteString(w, prose(9000, i))
		_ = w.Close()
		logs[fmt.Sprintf("/%d/log", i)], zipped[fmt.Sprintf("/%d/log.1.gz", i)] = manifesttest.File(prose(8000, i)), manifesttest.File(out.String())
	}
	invoices, lockedInvoices := letters("/d/invoice-%d.xml", 0, 30), letters("/d/invoice-%d.xml", 29, 30)
	for i := range 29 {
		lockedInvoices[fmt.Sprintf("/d/invoice-%d.xml.locked", i)] = manifesttest.File(noise(1016, i))
	}
	// exports returns 30 files that share half of their text, and have a date in their first and last line.
	exports := func(pattern, date string, from int) tree {
		all := tree{}
		for i := range 30 {
			all[fmt.Sprintf(pattern, from+i)] = manifesttest.File(date + prose(2000) + prose(2000, from/1000, i) + date)
		}
		return all
	}
	january := exports("/d/2027-01-01-%d.csv", "January", 0)
	from := func(night int, before, after tree) func(int) tree {
		return func(n int) tree { return map[bool]tree{false: before, true: after}[n >= night] }
	}
	for name, c := range map[string]struct {
		want  string
		night func(n int) tree
	}{
		"small-files":        {"..rr", from(2, docs, ruined(20))},
		"small-photos":       {"..rr", from(2, photos, ruined(20))},
		"copies":             {"..r", from(2, tree{"/a": large(noise, 0), "/b": large(noise, 0)}, tree{"/a": large(noise, 1), "/b": large(noise, 2)})},
		"sparse":             {"..r", from(2, tree{"/vm": large(noise, 0, 900_000)}, tree{"/vm": large(noise, 1)})},
		"hollowed":           {"..r", from(2, docs, holes)},
		"one-is-left":        {"..rr", from(2, invoices, lockedInvoices)},
		"one-is-new":         {"..rr", from(2, invoices, join(lockedInvoices, letters("/d/invoice-%d.xml", 30, 31)))},
		"one-folder-is-left": {"..rr", from(2, letters("/d/%d/invoice", 0, 20), join(ruined(19), letters("/d/%d/invoice", 19, 20)))},
		"long-letterheads": {"..rr", func(n int) tree {
			all := tree{}
			for i := range 20 {
				if n < 2 || i == 19 {
					all[fmt.Sprint("/d/letter", i)] = manifesttest.File(prose(4000), prose(3000, i))
				} else {
					all[fmt.Sprint("/d/letter", i, ".locked")] = manifesttest.File(noise(7000, i))
				}
			}
			return all
		}},
		"half-way":        {"..?rr", func(n int) tree { return join(photos, ruined(min(20, max(0, n-1)*10))) }},
		"slowly":          {"..?????r", func(n int) tree { return join(docs, ruined(max(0, n-1)*3)) }},
		"paused":          {"..??rr", func(n int) tree { return join(docs, ruined(n/2*10)) }},
		"paused-photos":   {"..??rr", func(n int) tree { return join(photos, ruined(n/2*10)) }},
		"paused-for-long": {"..?????r", func(n int) tree { return join(docs, ruined([]int{0, 0, 10, 10, 10, 10, 10, 20}[n])) }},
		"grown-then-half-way": {"...?rr", func(n int) tree {
			return join(folder(noise, 0, 0, []int{20, 20, 28}[min(n, 2)]), ruined(min(2, max(0, n-2))*14))
		}},
		"twice": {"..r..r", func(n int) tree {
			return map[bool]tree{false: photos, true: folder(noise, n, 0, 20)}[n%3 == 2]
		}},
		"dumps-encrypted": {".?..r", func(n int) tree {
			return folder(map[bool]content{false: prose, true: noise}[n == 4], n, 0, 20)
		}},
		"replaced-then-encrypted": {"..rrRR", func(n int) tree { return []tree{docs, folder(prose, 1, 0, 20), ruined(20)}[n/2] }},
		"shrunken-then-encrypted": {".ssb", func(n int) tree { return []tree{folder(prose, 0, 0, 50), docs, docs, ruined(20)}[n] }},
		"shrunken-empty-encrypted": {".sssbb", func(n int) tree {
			return []tree{folder(prose, 0, 0, 50), docs, docs, folder(prose, 0, 0, 1), ruined(20), ruined(20)}[n]
		}},
		"shrunken-photos-empty-encrypted": {".ssssb", func(n int) tree {
			return []tree{folder(noise, 0, 0, 50), photos, photos, folder(noise, 0, 0, 1), folder(noise, 0, 0, 1), ruined(20)}[n]
		}},
		"shrunken-empty-back": {".sssss", func(n int) tree {
			return []tree{folder(prose, 0, 0, 50), docs, docs, folder(prose, 0, 0, 1), docs, docs}[n]
		}},

		"nightly-dumps":       {".?....", func(n int) tree { return folder(noise, n, 0, 20) }},
		"two-dumps-kept":      {"......", func(n int) tree { return folder(noise, 0, max(0, n-1)*10, (n+1)*10) }},
		"logs-fill-up":        {"............", func(n int) tree { return folder(prose, 0, max(0, n-3)*5, (n+1)*5) }},
		"logs-begin":          {"...??.......", func(n int) tree { return folder(prose, 0, max(0, n-2)*5, max(0, n-2)*5+20) }},
		"logs-are-zipped":     {"....", from(2, logs, zipped)},
		"letters-come-and-go": {"............", func(n int) tree { return letters("/d/invoice-%d.xml", 5*n, 5*n+20) }},
		"renamed-and-edited": {"....", func(n int) tree {
			all := tree{}
			for i := range 20 {
				all[fmt.Sprintf("/d/table%d-%d.csv", i, n/2)] = manifesttest.File(prose(600, i) + prose(100, i, n/2))
			}
			return all
		}},
		"dated-anew":              {"....", from(2, january, exports("/d/2027-02-01-%d.csv", "February", 0))},
		"renumbered":              {"....", from(2, exports("/d/page-%04d.html", "January", 1), exports("/d/page-%04d.html", "February", 101))},
		"dated-anew-and-replaced": {"..rr", from(2, january, exports("/d/2027-02-01-%d.csv", "February", 1000))},
		"dated-anew-and-encrypted": {"..rr", func(n int) tree {
			if n < 2 {
				return january
			}
			all := exports("/d/2027-02-01-%d.csv", "February", 0)
			for i := 1; i < 30; i++ {
				all[fmt.Sprintf("/d/2027-02-01-%d.csv", i)] = manifesttest.File(noise(4032, i))
			}
			return all
		}},
		"a-quiet-day": {".....", func(n int) tree {
			days := []int{0, 20, 40, 60, 62, 82, 102}
			return folder(prose, 0, days[n], days[n+2])
		}},
		"spring-cleaning": {"..??..", from(2, docs, folder(prose, 0, 0, 12))},
		"some-are-packed": {"..????..", from(2, docs, join(docs, ruined(6)))},
	} {
		got := ""
		for n := range len(c.want) {
			made, _ := h.save(name, "/d", c.night(n))
			got += mark(&made.Snapshot)
		}
		if got != c.want {
			t.Errorf("%s: the nights are taken for %s, want %s", name, got, c.want)
		}
	}
}

func TestABackupIsComparedWithAllThatItCouldDisplace(t *testing.T) {
	s, _ := start(t)
	docs, ruined := folder(prose, 0, 0, 20), folder(noise, 9, 0, 20)
	unheardOf := func(req *api.CommitRequest) { req.Parents = nil }
	partial := func(req *api.CommitRequest) { req.Omitted = 9 }
	daysAgo := func(days int) func(*api.CommitRequest) {
		return func(req *api.CommitRequest) { req.Time = time.Now().AddDate(0, 0, -days) }
	}
	type night struct {
		files tree
		edit  func(*api.CommitRequest)
	}
	admin := host{client.New("a", s.Mesh.Client(s.Mesh.Admin(), rpc.Options{Site: "a"}), []string{s.Nodes[0].Addr}), t}
	for name, c := range map[string]struct {
		want   string
		nights []night
	}{
		"ruined-apart":  {"...r", []night{{docs, nil}, {docs, nil}, {ruined, unheardOf}, {ruined, nil}}},
		"grown-apart":   {"..s", []night{{folder(prose, 0, 0, 50), nil}, {folder(prose, 0, 0, 30), unheardOf}, {docs, nil}}},
		"after-partial": {"...s", []night{{docs, nil}, {folder(prose, 0, 0, 11), partial}, {folder(prose, 0, 0, 11), partial}, {folder(prose, 0, 0, 6), nil}}},
		"empty-import":  {".s", []night{{docs, daysAgo(3)}, {folder(prose, 0, 0, 1), daysAgo(2)}}},
		"ruined-import": {".r", []night{{docs, daysAgo(3)}, {ruined, daysAgo(2)}}},
		"late-import":   {"..rr", []night{{ruined, nil}, {docs, daysAgo(2)}, {ruined, nil}, {ruined, nil}}},
		"late-photos":   {"..rr", []night{{ruined, nil}, {folder(noise, 0, 0, 20), daysAgo(2)}, {ruined, nil}, {ruined, nil}}},
		"late-and-full": {"..ss", []night{{folder(prose, 0, 0, 3), nil}, {docs, daysAgo(2)}, {folder(prose, 0, 0, 3), nil}, {folder(prose, 0, 0, 3), nil}}},
		"late-dumps": {"..?..", []night{
			{folder(noise, 1, 0, 20), nil}, {folder(noise, 0, 0, 20), daysAgo(2)}, {folder(noise, 2, 0, 20), nil}, {folder(noise, 3, 0, 20), nil}, {folder(noise, 4, 0, 20), nil},
		}},
		"late-and-same": {"....", []night{{docs, nil}, {docs, daysAgo(2)}, {docs, nil}, {docs, nil}}},
		"one-import":    {"...", []night{{folder(prose, 1, 0, 20), daysAgo(900)}, {docs, nil}, {docs, nil}}},
		"imported-years": {"......r", []night{
			{folder(noise, 1, 0, 20), daysAgo(1600)}, {folder(noise, 2, 0, 20), daysAgo(1200)}, {folder(noise, 3, 0, 20), daysAgo(800)},
			{folder(noise, 4, 0, 20), daysAgo(400)}, {folder(noise, 5, 0, 20), nil}, {folder(noise, 5, 0, 20), nil}, {ruined, nil},
		}},
	} {
		got, imported := "", int64(0)
		for _, n := range c.nights {
			made, _ := admin.saveWith(name, "/d", n.files, n.edit)
			s := &made.Snapshot
			if got += mark(s); s.Imported && mark(s) == "." {
				imported = s.Time.Unix()
			} else if !s.Imported && mark(s) == "." && s.Follows != imported {
				t.Errorf("%s: the good backup %s follows the import of %d, not %d", name, got, s.Follows, imported)
			}
		}
		if got != c.want {
			t.Errorf("%s: the nights are taken for %s, want %s", name, got, c.want)
		}
	}
}

// lockedForms are nearly alike. From the third night on, two are encrypted and two are added.
func lockedForms(n int) tree {
	all, done := tree{}, max(0, n-1)*2
	for i := range 20 + done {
		if i < done {
			all[fmt.Sprintf("/d/form-%02d.xml.locked", i)] = manifesttest.File(noise(4116, i))
		} else {
			all[fmt.Sprintf("/d/form-%02d.xml", i)] = manifesttest.File(prose(4000) + prose(100, i))
		}
	}
	return all
}

// ordersAndReceipts are five days of documents, and an archive of their size for every day so far.
func ordersAndReceipts(n int) tree {
	all := folder(prose, 0, 10*n, 10*n+50)
	for day := range n + 1 {
		all[fmt.Sprintf("/d/receipts-%d.7z", day)] = manifesttest.File("7z\xbc\xaf\x27\x1c" + noise(700, day))
	}
	return all
}

// overwritten fills so many of the numbered photos with as many bytes of filler.
func overwritten(all tree, count int, filler string) tree {
	for i := range count {
		all[fmt.Sprintf("/d/img%d.jpg", i)] = manifesttest.File(strings.Repeat(filler, 5000)[:3000+i*37])
	}
	return all
}

func TestSmallLossesToNoiseAddUp(t *testing.T) {
	s, _ := start(t)
	admin := host{client.New("a", s.Mesh.Client(s.Mesh.Admin(), rpc.Options{Site: "a"}), []string{s.Nodes[0].Addr}), t}
	const files, step = 50, 2
	docs := folder(prose, 0, 0, files)
	log := func(n int) tree { return tree{"/d/log": manifesttest.File(prose(900, 7, n))} }
	replaced := func(count int, suffix string, by func(i int) string) tree {
		all := folder(prose, 0, count, files)
		for i := range count {
			all[fmt.Sprintf("/d/file%d%s", i, suffix)] = manifesttest.File(by(i))
		}
		return all
	}
	encrypted := func(i int) string { return noise(600, 9, i) }
	// A + is a snapshot that takes the place of none of those marked with a dot.
	attack := ".." + strings.Repeat("+", 19) + "rr"
	kept := ".." + strings.Repeat("+", 24)
	// named returns files that never compressed, each of its own size, with a signature and some bytes more.
	named := func(pattern, signature string, more, from, to int) tree {
		all := tree{}
		for i := from; i < to; i++ {
			all[fmt.Sprintf(pattern, i)] = manifesttest.File(signature + noise(3000+i%files*37+more-len(signature), i, more))
		}
		return all
	}
	const jpeg, gz = "\xff\xd8\xff", "\x1f\x8b\x08"
	lockedAs := func(signature, pattern, header string, more int) func(int) tree {
		return func(n int) tree {
			done := max(0, n-1) * step
			return join(named("/d/a/img%d.jpg", signature, 0, done, files), named(pattern, header, more, 0, done))
		}
	}
	locked := func(signature, pattern string, more int) func(int) tree {
		return lockedAs(signature, pattern, "", more)
	}
	// uploads returns JPEGs that come and go, of which every so many are of another format.
	uploads := func(every int, header string) func(int) tree {
		return func(n int) tree {
			all := named("/d/%d", jpeg, 0, 10*n, 10*n+200)
			for i := 10 * n; i < 10*n+200; i++ {
				if i%every == 5 {
					all = join(all, named("/d/%d", header, 0, i, i+1))
				}
			}
			return all
		}
	}
	filled := func(signature, filler string) func(int) tree {
		return func(n int) tree {
			return overwritten(named("/d/img%d.jpg", signature, 0, 0, files), max(0, n-1)*step, filler)
		}
	}
	// regrowing has a host shrink, renew two fifths of its files each night, and grow again while the rest is encrypted.
	regrowing := func(first, growth int) func(int) tree {
		return func(n int) tree {
			if n <= 1 {
				return folder(prose, 5, 1000+n*first*2/5, 1000+n*first*2/5+first)
			}
			done := min(files, max(0, n-4)*5)
			return join(replaced(done, "", encrypted), folder(prose, 0, 2000+100*n, 2033+100*n), folder(prose, 0, 500, 500+done*growth))
		}
	}
	for name, c := range map[string]struct {
		want  string
		night func(n int) tree
	}{
		"regrown":                    {"..sss+++++++++", regrowing(200, 1)},
		"regrown-but-shrunken":       {"..sss++++++", regrowing(600, 3)},
		"jpegs-in-place":             {attack, locked(jpeg, "/d/a/img%d.jpg", 16)},
		"jpegs-renamed":              {attack, locked(jpeg, "/d/a/img%d.jpg.locked", 2000)},
		"jpegs-in-disguise":          {attack, locked(jpeg, "/d/a/x%dy.jpg", 16)},
		"unknown-format-renamed":     {kept, locked("", "/d/a/x%dy.crypt", 512)},
		"long-footer":                {attack, locked(jpeg, "/d/a/img%d.jpg", 30_000)},
		"long-footer-renamed":        {attack, locked(jpeg, "/d/a/x%dy.locked", 2500)},
		"long-footer-unknown-format": {kept, locked("RAW1", "/d/a/img%d.jpg", 2500)},
		"kept-header":                {attack, lockedAs(jpeg, "/d/a/img%d.jpg.locked", jpeg, 256)},
		"kept-header-renamed":        {kept, lockedAs(jpeg, "/d/a/x%dy.locked", jpeg, 256)},
		"zipped-with-a-password":     {kept, lockedAs(jpeg, "/d/a/img%d.zip", "PK\x03\x04", 256)},
		"jpegs-filled-with-text":     {attack, filled(jpeg, "Your files are gone. ")},
		"jpegs-filled-with-zeros":    {attack, filled(jpeg, "\x00")},
		"unknown-format-filled":      {kept, filled("RAW1", "Your files are gone. ")},
		"jpegs-moved-away":           {attack, locked(jpeg, "/d/img%d.jpg.locked", 16)},
		"letters-renamed": {attack, func(n int) tree {
			done := max(0, n-1) * step
			all := letters("/d/invoice-%d.xml", done, files)
			for i := range done {
				all[fmt.Sprintf("/d/invoice-%d.xml.locked", i)] = manifesttest.File(noise(1016, i))
			}
			return all
		}},
		"forms-renamed-amid-new-ones":  {"..+++++++r", lockedForms},
		"uploads-with-heic":            {"............", uploads(70, "\x00\x00\x00\x18ftypheic")},
		"uploads-of-an-unknown-format": {"............", uploads(10, "RAW1")},
		"jpegs-rotate-with-previews": {"............", func(n int) tree {
			return join(named("/d/%d.jpg", jpeg, 0, 3*n, 3*n+files), named("/d/%d.jpg.png", "\x89PNG\r\n\x1a\n", 1, 3*n, 3*n+files))
		}},
		"a-sealed-archive-grows": {"......", func(n int) tree {
			return join(docs, tree{"/d/archive": manifesttest.File("Salted__" + noise(20_000+2000*n, n))})
		}},
		"jpegs-amid-imports": {attack, func(n int) tree {
			return join(locked(jpeg, "/d/a/x%dy.crypt", 16)(n), named("/d/a/img%d.jpg", jpeg, 0, files, files+max(0, n-1)*step))
		}},
		"jpegs-after-a-trial": {".." + strings.Repeat("+", 20) + "r", func(n int) tree {
			return join(locked(jpeg, "/d/a/x%dy.crypt", 16)(n), named("/d/a/x%dy.crypt", "", 16, files, files+1))
		}},
		"jpegs-amid-imports-after-a-trial": {".." + strings.Repeat("+", 12), func(n int) tree {
			return join(locked(jpeg, "/d/a/x%dy.crypt", 16)(n), named("/d/a/x%dy.crypt", "", 16, files, files+5), named("/d/a/img%d.jpg", jpeg, 0, files, files+max(0, n-1)*step))
		}},
		"archives-pile-up-beside-orders": {"............", ordersAndReceipts},
		"reports-pile-up-beside-scans": {"............", func(n int) tree {
			return join(named("/d/%d.jpg", jpeg, 0, 10*n, 10*n+100), named("/d/%d.xlsx", "PK\x03\x04", 1900, 0, n+1))
		}},
		"a-new-kind-beside-scans": {"..++++", func(n int) tree {
			return join(named("/d/%d.jpg", jpeg, 0, 10*n, 10*n+100), named("/d/%d.crypt", "", 1900, 0, max(0, n-1)), named("/d/a/%d.crypt", "", 1, 0, 5))
		}},
		"a-disk-is-back": {"..ss..", func(n int) tree {
			if n == 2 || n == 3 {
				return folder(prose, 1, 500, 512)
			}
			return docs
		}},
		"jpegs-come-and-go": {"............", func(n int) tree { return named("/d/img%d.jpg", jpeg, 0, 3*n, 3*n+files) }},
		"zipped-logs-rotate-beside-a-cache": {"............", func(n int) tree {
			return join(named("/d/log/%d.gz", gz, 0, 3*n, 3*n+files), named("/d/cache/%d.blob", "", 1, 0, 1+3*n))
		}},
		"sealed-archives-rotate": {"............", func(n int) tree {
			return join(named("/d/%d.gpg", "", 0, 3*n, 3*n+files), named("/d/archive.%03d", "", 1, 3*n, 3*n+files))
		}},
		"zips-give-way-to-jpegs": {"......", func(n int) tree {
			return join(named("/d/%d.gz", gz, 0, 3*n, files), named("/d/%d.jpg", jpeg, 1, 0, 3*n))
		}},

		"in-place":     {attack, func(n int) tree { return replaced(max(0, n-1)*step, "", encrypted) }},
		"renamed":      {attack, func(n int) tree { return replaced(max(0, n-1)*step, ".locked", encrypted) }},
		"beside-a-log": {attack, func(n int) tree { return join(log(n), replaced(max(0, n-1)*step, "", encrypted)) }},
		"renamed-too":  {attack, func(n int) tree { return join(log(n), replaced(max(0, n-1)*step, ".locked", encrypted)) }},
		"amid-growth": {attack, func(n int) tree {
			return join(folder(prose, 0, files, files+max(0, n-1)*step), replaced(max(0, n-1)*step, ".locked", encrypted))
		}},
		"shrunken-and-once-empty": {".ss++s++", func(n int) tree {
			if size, other := map[int]int{0: 3 * files, 5: 1}[n]; other {
				return folder(prose, 0, 0, size)
			}
			return replaced(max(0, n-2), "", encrypted)
		}},
		"photos": {kept, func(n int) tree {
			return join(folder(noise, 0, 0, files), folder(noise, 9, 0, max(0, n-1)*step))
		}},
		"with-pauses": {"...+++++++++", func(n int) tree { return replaced(n/3*step, "", encrypted) }},
		"undone":      {"..++..", func(n int) tree { return replaced([]int{0, 0, 1, 2, 0, 0}[n], "", encrypted) }},

		"photos-are-added": {"......", func(n int) tree { return join(docs, log(n), folder(noise, 0, files, files+n)) }},
		"a-folder-moves": {"....", func(n int) tree {
			return replaced(min(n, 1)*20, ".old", func(i int) string { return prose(600, 0, i) })
		}},
		"dumps-with-notes": {".?....", func(n int) tree {
			return join(folder(prose, n, 20*n, 20*n+20), tree{fmt.Sprint("/d/dump", n): manifesttest.File(noise(50_000, n))})
		}},
		"reports-and-photos": {".++++++++++++", func(n int) tree {
			return join(folder(prose, 0, 5*n, 5*n+files), folder(noise, 0, 1000, 1000+10*n))
		}},
		"archives-are-renewed": {"......", func(n int) tree {
			return join(docs, tree{"/d/archive": manifesttest.File(noise(20_000*(1+n%2), n))})
		}},
		"half-packed-files-are-renewed": {"......", func(n int) tree {
			return join(docs, tree{"/d/state": manifesttest.File(noise(7000, n) + strings.Repeat("-", 1000))})
		}},
		"short-notes-grow": {"......", func(n int) tree {
			return join(docs, tree{"/d/note": manifesttest.File(prose(60+n%2*600, n))})
		}},
		"files-are-edited": {"......", func(n int) tree { return replaced(n, "", func(i int) string { return prose(600, 1, i) }) }},
		"files-are-packed": {"......", func(n int) tree { return replaced(n, ".xz", func(i int) string { return noise(200, i) }) }},
	} {
		got := ""
		for n := range len(c.want) {
			made, _ := admin.save(name, "/d", c.night(n))
			if m := mark(&made.Snapshot); m != "r" && made.Snapshot.Spoiling > 0 {
				got += "+"
			} else {
				got += m
			}
		}
		if got != c.want {
			t.Errorf("%s: the nights are taken for %s, want %s", name, got, c.want)
		}
	}

	// One file of fifty is a year's pace for nine days.
	for n := range 13 {
		made, _ := admin.saveWith("once", "/d", replaced(min(n, 1), "", encrypted), func(req *api.CommitRequest) { req.Time = time.Now().AddDate(0, 0, n-20) })
		if got, want := made.Snapshot.Spoiling > 0, n >= 1 && n <= 9; got != want {
			t.Errorf("on day %d, one encrypted file keeps the snapshot before it: %t", n, got)
		}
	}

	// One odd file among 200 can hold no more than one of those that have gone.
	for n := range 8 {
		files := join(uploads(1, "")(n), named("/d/%d.bin", "", 1900, 5000, 5000+min(n, 1)))
		made, _ := admin.saveWith("odd", "/d", files, func(req *api.CommitRequest) { req.Time = time.Now().AddDate(0, 0, n-20) })
		if n > 3 && made.Snapshot.Spoiling > 0 {
			t.Errorf("on day %d, one odd file keeps the snapshot before it", n)
		}
	}
}

func TestACrowdOfSmallFilesHidesNoRansomware(t *testing.T) {
	_, h := start(t)
	const files, crowd = 10, 600
	edited := func(n int) tree {
		all := tree{}
		for i := range crowd {
			all[fmt.Sprint("/d/notes/", i)] = manifesttest.File(strings.Repeat(fmt.Sprintf("note %d is as it was\n", i), 3) + fmt.Sprint(n))
		}
		return all
	}
	queued := func(nightly int) func(int) tree {
		return func(n int) tree {
			all := tree{}
			for i := n * nightly; i < n*nightly+crowd; i++ {
				all[fmt.Sprint("/d/queue/", i)] = manifesttest.File(strings.Repeat(fmt.Sprintln(i), 20))
			}
			return all
		}
	}
	photo := func(size int, seed ...int) string { return "\xff\xd8\xff" + noise(size, seed...) }
	// The flag may come from half way on, since the crowd is lost as well.
	const attack = `\+{5}[+r]{3}rr`
	for name, c := range map[string]struct {
		before string
		others func(n int) tree
		kind   content
		suffix string
	}{
		"photos-renamed":      {"..", edited, photo, ".locked"},
		"photos-in-place":     {"..", edited, photo, ""},
		"documents-renamed":   {"..", edited, prose, ".locked"},
		"documents-in-place":  {"..", edited, prose, ""},
		"beside-a-queue":      {"..", queued(crowd / 2), prose, ".locked"},
		"beside-a-fast-queue": {".?.", queued(crowd), photo, ".locked"},
	} {
		got := ""
		for n := range len(c.before) + files {
			all := c.others(n)
			for i := range files {
				if path := fmt.Sprintf("/d/%d.x", i); i <= n-len(c.before) {
					all[path+c.suffix] = manifesttest.File(noise(300_016, 9, i))
				} else {
					all[path] = manifesttest.File(c.kind(300_000, i))
				}
			}
			made, _ := h.save(name, "/d", all)
			if m := mark(&made.Snapshot); m != "r" && made.Snapshot.Spoiling > 0 {
				got += "+"
			} else {
				got += m
			}
		}
		if !regexp.MustCompile("^" + regexp.QuoteMeta(c.before) + attack + "$").MatchString(got) {
			t.Errorf("%s: the nights are taken for %s, want %s", name, got, c.before+attack)
		}
	}
}
