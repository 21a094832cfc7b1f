package detect

import (
	"fmt"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

func TestLogsAndExportsAreNotFlagged(t *testing.T) {
	docs := folder(prose, 0, 0, 20)
	logs, zipped, packed := tree{}, tree{}, tree{}
	for i := range 20 {
		logs[fmt.Sprintf("/%d/log", i)], zipped[fmt.Sprintf("/%d/log.1.gz", i)] = manifesttest.File(prose(8000, i)), manifesttest.File(gzipped(prose(9000, i)))
		packed[fmt.Sprintf("/%d/log-20270101.xz", i)] = manifesttest.File(pack(t, ".xz", prose(9000, i)))
	}
	january := exports("/d/2027-01-01-%d.csv", "January", 0)
	tell(t, map[string]story{
		"nightly-dumps":   {".+....", func(n int) tree { return folder(noise, n, 0, 20) }},
		"two-dumps-kept":  {"......", func(n int) tree { return folder(noise, 0, max(0, n-1)*10, (n+1)*10) }},
		"logs-fill-up":    {"............", func(n int) tree { return folder(prose, 0, max(0, n-3)*5, (n+1)*5) }},
		"logs-begin":      {"...+++++++++", func(n int) tree { return folder(prose, 0, max(0, n-2)*5, max(0, n-2)*5+20) }},
		"logs-are-zipped": {"....", from(2, logs, zipped)},
		"logs-are-numbered": {"......", func(n int) tree {
			all := tree{}
			for i := range 20 {
				if n < 4 {
					all[fmt.Sprint("/d/", i, []string{".log", ".log.1"}[n/2])] = manifesttest.File(prose(8000+n/2*500, i))
				} else {
					all[fmt.Sprint("/d/", i, ".log.2.gz")] = manifesttest.File(gzipped(prose(8500, i)))
				}
			}
			return all
		}},
		"logs-keep-their-extension": {"....", func(n int) tree {
			all := tree{}
			for i := range 20 {
				if n < 2 {
					all[fmt.Sprintf("/d/%c.log", 'g'+i)] = manifesttest.File(prose(8000, i))
				} else {
					all[fmt.Sprintf("/d/%c.1.log.gz", 'g'+i)] = manifesttest.File(gzipped(prose(9000, i)))
				}
			}
			return all
		}},
		"letters-come-and-go": {"............", func(n int) tree { return letters("/d/invoice-%d.xml", 5*n, 5*n+20) }},
		"renamed-and-edited": {"....", func(n int) tree {
			all := tree{}
			for i := range 20 {
				all[fmt.Sprintf("/d/table%d-%d.csv", i, n/2)] = manifesttest.File(prose(600, i) + prose(100, i, n/2))
			}
			return all
		}},
		"dated-anew": {"....", from(2, january, exports("/d/2027-02-01-%d.csv", "February", 0))},
		"renumbered": {"....", from(2, exports("/d/page-%04d.html", "January", 1), exports("/d/page-%04d.html", "February", 101))},
		"a-quiet-day": {".+...", func(n int) tree {
			days := []int{0, 20, 40, 60, 62, 82, 102}
			return folder(prose, 0, days[n], days[n+2])
		}},
		"spring-cleaning":         {"..++..", from(2, docs, folder(prose, 0, 0, 12))},
		"logs-are-packed-with-xz": {"....", from(2, logs, packed)},
		"a-small-job-is-replaced": {"....", from(2, folder(prose, 0, 0, 9), folder(prose, 1, 0, 9))},
	})
}

func TestMixedFoldersAreNotFlagged(t *testing.T) {
	const files = 50
	docs := folder(prose, 0, 0, files)
	log := func(n int) tree { return tree{"/d/log": manifesttest.File(prose(900, 7, n))} }
	replaced := func(count int, suffix string, by func(i int) string) tree {
		all := folder(prose, 0, count, files)
		for i := range count {
			all[fmt.Sprintf("/d/file%d%s", i, suffix)] = manifesttest.File(by(i))
		}
		return all
	}
	// named returns files that never compressed, each of its own size, with a signature and some bytes more.
	named := func(pattern, signature string, more, from, to int) tree {
		all := tree{}
		for i := from; i < to; i++ {
			all[fmt.Sprintf(pattern, i)] = manifesttest.File(signature + noise(3000+i%files*37+more-len(signature), i, more))
		}
		return all
	}
	const jpeg, gz = "\xff\xd8\xff", "\x1f\x8b\x08"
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
	tell(t, map[string]story{
		"uploads-with-heic":            {"............", uploads(70, "\x00\x00\x00\x18ftypheic")},
		"uploads-of-an-unknown-format": {"............", uploads(10, "RAW1")},
		"jpegs-rotate-with-previews": {"............", func(n int) tree {
			return join(named("/d/%d.jpg", jpeg, 0, 3*n, 3*n+files), named("/d/%d.jpg.png", "\x89PNG\r\n\x1a\n", 1, 3*n, 3*n+files))
		}},
		"a-sealed-archive-grows": {".+....", func(n int) tree {
			return join(docs, tree{"/d/archive": manifesttest.File("Salted__" + noise(20_000+2000*n, n))})
		}},
		"archives-pile-up-beside-orders": {".+..........", ordersAndReceipts},
		"reports-pile-up-beside-scans": {".+..........", func(n int) tree {
			return join(named("/d/%d.jpg", jpeg, 0, 10*n, 10*n+100), named("/d/%d.xlsx", "PK\x03\x04", 1900, 0, n+1))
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
		"photos-are-added": {"......", func(n int) tree { return join(docs, log(n), folder(noise, 0, files, files+n)) }},
		"a-folder-moves": {"....", func(n int) tree {
			return replaced(min(n, 1)*20, ".old", func(i int) string { return prose(600, 0, i) })
		}},
		"dumps-with-notes": {".+....", func(n int) tree {
			return join(folder(prose, n, 20*n, 20*n+20), tree{fmt.Sprint("/d/dump", n): manifesttest.File(noise(50_000, n))})
		}},
		"reports-and-photos": {".+...........", func(n int) tree {
			return join(folder(prose, 0, 5*n, 5*n+files), folder(noise, 0, 1000, 1000+10*n))
		}},
		"archives-are-renewed": {".+....", func(n int) tree {
			return join(docs, tree{"/d/archive": manifesttest.File(noise(20_000*(1+n%2), n))})
		}},
		"half-packed-files-are-renewed": {".+....", func(n int) tree {
			return join(docs, tree{"/d/state": manifesttest.File(noise(7000, n) + strings.Repeat("-", 1000))})
		}},
		"short-notes-grow": {"......", func(n int) tree {
			return join(docs, tree{"/d/note": manifesttest.File(prose(60+n%2*600, n))})
		}},
		"files-are-edited": {"......", func(n int) tree { return replaced(n, "", func(i int) string { return prose(600, 1, i) }) }},
		"files-are-packed": {"......", func(n int) tree { return replaced(n, ".xz", func(i int) string { return noise(200, i) }) }},
	})
}

func TestRotatingPhotosAndDumpsAreNotFlagged(t *testing.T) {
	const gz = "\x1f\x8b\x08"
	docs := folder(prose, 0, 0, 50)
	// besideMail has so many days of gzip dumps, and one more encrypted file of their size each night.
	besideMail := func(days, mails int) func(int) tree {
		return func(n int) tree {
			return join(dense("/d/dump-%d.gz", "\x1f\x8b\x08", 3000, 0, 10*n, 10*(n+days)), dense("/d/mail-%d.gpg", "", 3100, 1, 0, 10*max(0, n+mails)))
		}
	}
	tell(t, map[string]story{
		"uploads": {".+..........", func(n int) tree { return jpegs("/d/%d.jpg", 0, 3*n, 3*n+30) }},
		"uploads-vary": {".+..........", func(n int) tree {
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
		"dumps-begin-to-rotate": {"..................", func(n int) tree {
			return join(docs, dense("/d/dump-%d.gz", gz, 3000, 0, max(0, n-3), n+1))
		}},
		"a-dump-grows":       {".+..........", func(n int) tree { return join(docs, dense("/d/dump-%d.gz", gz, 9000+500*n, 0, n, n+1)) }},
		"photos-are-added":   {".....", func(n int) tree { return jpegs("/d/%d.jpg", 0, 0, 30+3*n) }},
		"photos-are-deleted": {"..++.", func(n int) tree { return jpegs("/d/%d.jpg", 0, max(0, n-1)*2, 30) }},
		"photos-are-moved": {".....", func(n int) tree {
			return join(docs, jpegs("/d/a/%d.jpg", 0, max(0, n-1)*3, 30), jpegs("/d/x%dy.jpg", 0, 0, max(0, n-1)*3))
		}},
		"with-a-checksum": {".+...", func(n int) tree {
			return tree{"/d/dump": large(noise, n), "/d/dump.sum": manifesttest.File(prose(64, n))}
		}},
		"with-a-sealed-copy": {".+...", func(n int) tree { return tree{"/d/dump": large(prose, n), "/d/dump.gpg": large(noise, n)} }},
		"of-one-size":        {".+...", func(n int) tree { return tree{"/d/dump": large(noise, n)} }},
		"beside-documents":   {".+......", func(n int) tree { return join(docs, dense("/d/dump%d", "", 9000, n, 0, 1)) }},
		"beside-mail":        {".+......", besideMail(4, 1)},
		"beside-new-mail":    {".+.....", besideMail(1, -2)},
	})
}

func TestFilesOfRandomNamesAreNotFlagged(t *testing.T) {
	photos := varied("/d/a", 1, 0, 0, 0, 50)
	uploads := func(unit int) func(int) tree {
		return func(n int) tree { return varied("/d/b", unit, 0, 0, 100+8*n, 170+8*n) }
	}
	dumps := func(days int) func(int) tree {
		return func(n int) tree {
			all := photos
			for day := n; day < n+days; day++ {
				all = join(all, varied(fmt.Sprint("/d/dump-", day), 1, day, day%3, 100, 105))
			}
			return all
		}
	}
	tell(t, map[string]story{
		"uploads":               {".+........", uploads(1)},
		"whole-blocks":          {".+........", uploads(2048)},
		"dumps-of-steady-sizes": {".+.....", dumps(1)},
		"three-days-of-them":    {".+.....", dumps(3)},
		"dumps-that-grow-evenly": {".+.....", func(n int) tree {
			return join(photos, varied("/d/dumps", 1, n, 64*n, 100, 120))
		}},
	})
}
