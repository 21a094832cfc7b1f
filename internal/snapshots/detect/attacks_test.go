package detect

import (
	"fmt"
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

func TestASuddenLossKeepsTheLastGoodSnapshot(t *testing.T) {
	docs, photos := folder(prose, 0, 0, 20), folder(noise, 0, 0, 20)
	ruined := func(files int) tree { return folder(noise, 9, 0, files) }
	holes := tree{}
	for path := range docs {
		holes[path] = manifesttest.File(600)
	}
	invoices, lockedInvoices := letters("/d/invoice-%d.xml", 0, 30), letters("/d/invoice-%d.xml", 29, 30)
	for i := range 29 {
		lockedInvoices[fmt.Sprintf("/d/invoice-%d.xml.locked", i)] = manifesttest.File(noise(1016, i))
	}
	january := exports("/d/2027-01-01-%d.csv", "January", 0)
	tell(t, map[string]story{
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
		"half-way":        {"..+rr", func(n int) tree { return join(photos, ruined(min(20, max(0, n-1)*10))) }},
		"paused":          {"..++rr", func(n int) tree { return join(docs, ruined(n/2*10)) }},
		"paused-photos":   {"..++rr", func(n int) tree { return join(photos, ruined(n/2*10)) }},
		"paused-for-long": {"..+++++r", func(n int) tree { return join(docs, ruined([]int{0, 0, 10, 10, 10, 10, 10, 20}[n])) }},
		"grown-then-half-way": {"...+rr", func(n int) tree {
			return join(folder(noise, 0, 0, []int{20, 20, 28}[min(n, 2)]), ruined(min(2, max(0, n-2))*14))
		}},
		"twice": {"..r..r", func(n int) tree {
			return map[bool]tree{false: photos, true: folder(noise, n, 0, 20)}[n%3 == 2]
		}},
		"dumps-encrypted": {".+..r", func(n int) tree {
			return folder(map[bool]content{false: prose, true: noise}[n == 4], n, 0, 20)
		}},
		"replaced-then-encrypted": {"..rrrr", func(n int) tree { return []tree{docs, folder(prose, 1, 0, 20), ruined(20)}[n/2] }},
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
		"some-are-packed": {"..++++++", from(2, docs, join(docs, ruined(6)))},
		"turned-into-mail": {".+.rr", func(n int) tree {
			if n < 3 {
				return dense("/d/dump-%d.gz", "\x1f\x8b\x08", 3000, 0, 10*n, 10*n+10)
			}
			return dense("/d/mail-%d.gpg", "", 3100, 1, 0, 10)
		}},
		"nine-small-files":        {"..rr", from(2, folder(prose, 0, 0, 9), ruined(9))},
		"one-small-file":          {".rr", from(1, folder(prose, 0, 0, 1), ruined(1))},
		"just-begun":              {"..+rr", func(n int) tree { return join(photos, ruined([]int{0, 0, 2, 20, 20}[n])) }},
		"named-like-archives":     {"..rr", from(2, docs, dense("/d/file%d.gz", "", 600, 1, 0, 20))},
		"jpegs-keep-their-header": {"..rr", from(2, jpegs("/d/%d.jpg", 0, 0, 20), jpegs("/d/x%dy.jpg", 1, 0, 20))},
		"beside-a-crowd": {".+rr", func(n int) tree {
			return join(folder(prose, n, 0, 200+n), tree{"/d/db": large(map[bool]content{false: prose, true: noise}[n >= 2], 0)})
		}},
		"beside-a-large-file": {"..rr", from(2, join(docs, tree{"/vm": large(noise, 0)}), join(ruined(20), tree{"/vm": large(noise, 0)}))},
		"with-notes-beside-a-dump": {".+..rr", func(n int) tree {
			return join(tree{"/dump": large(noise, n)}, from(4, docs, join(ruined(20), letters("/d/note%d", 0, 20)))(n))
		}},
		"photos-beside-a-queue": {".+..rr", func(n int) tree { return join(folder(prose, 0, 100*n, 100*n+100), tree{"/film": large(noise, n/4)}) }},
		"a-tenth":               {"..++++++", from(2, docs, join(docs, ruined(2)))},
		"partly-restored":       {"..rr+", func(n int) tree { return join(docs, ruined([]int{0, 0, 20, 14, 6}[n])) }},
		"rotating-photos":       {".+..rrrr", func(n int) tree { return folder(noise, n/4, 7*n, 7*n+21) }},
	})
}

// locked returns 20 files that an attack has changed, with a suffix on their names.
func locked(suffix string, kind content, attack func(data string, i int) string) tree {
	all := tree{}
	for i := range 20 {
		all[fmt.Sprint("/d/", i, ".dat", suffix)] = manifesttest.File(attack(kind(10_000, i), i))
	}
	return all
}

func TestASuddenAttackDoesNotPassForOrdinaryWork(t *testing.T) {
	const gz, xz, zip = "\x1f\x8b\x08", "\xfd7zXZ\x00", "PK\x03\x04"
	untouched := func(data string, _ int) string { return data }
	firstPage := func(data string, i int) string { return noise(4096, 9, i) + data[4096:] + noise(256, 8, i) }
	behind := func(header string) func(string, int) string {
		return func(data string, i int) string { return header + noise(len(data), 9, i) }
	}
	afterDumps := func(path, data string) func(int) tree {
		return func(n int) tree {
			return from(4, tree{"/d/dump.gz": manifesttest.File(inChunks(gz + noise(1_200_000, n))...)}, tree{path: manifesttest.File(inChunks(data)...)})(n)
		}
	}
	docs, photos, image := locked("", prose, untouched), locked("", noise, untouched), noise(2_000_000)
	tell(t, map[string]story{
		"first-page":           {"..rr", from(2, docs, locked(".lock", prose, firstPage))},
		"first-page-of-photos": {"..rr", from(2, photos, locked(".lock", noise, firstPage))},
		"inside-gzip":          {"..rr", from(2, docs, locked(".gz", noise, func(data string, _ int) string { return gzipped(data) }))},
		"photos-behind-xz":     {"..rr", from(2, photos, locked(".xz", noise, behind(xz)))},
		"text-behind-xz":       {"..rrrrrr", from(2, docs, locked(".xz", prose, behind(xz)))},
		"dumps-into-locked-zips": {".+..rr", func(n int) tree {
			return from(4, locked("", prose, func(_ string, i int) string { return prose(10_000, n, i) }), locked(".zip", prose, behind(zip)))(n)
		}},
		"a-dump-keeps-its-header": {".+..rr", afterDumps("/d/dump.gz.lock", gz+noise(1_200_000))},
		"a-dump-is-armoured":      {".+..rr", afterDumps("/d/dump.gz.asc", prose(1_600_000))},
		"a-dump-is-zeroed":        {".+..rr", afterDumps("/d/dump.gz", string(make([]byte, 1_200_000)))},
		"the-start-of-an-image": {"..++++++", from(2,
			tree{"/d/vm.img": manifesttest.File(inChunks(image)...)},
			tree{"/d/vm.img.lock": manifesttest.File(inChunks(noise(200_000, 9) + image[200_000:])...)})},
		"the-first-chunk-of-an-image": {"..++++++", from(2,
			tree{"/d/vm.img": manifesttest.File(inChunks(image)...)},
			tree{"/d/vm.img.lock": manifesttest.File(inChunks(noise(110_000, 9) + image[110_000:])...)})},
		"an-image-is-cut-short": {"..++++++", from(2,
			tree{"/d/vm.img": manifesttest.File(inChunks(image)...)},
			tree{"/d/vm.img": manifesttest.File(inChunks(image[:1_100_000])...)})},
		"five-beside-a-dump": {".+..++++++", func(n int) tree {
			all := tree{"/d/dump": large(noise, n)}
			for i := range 5 {
				all = join(all, from(4,
					tree{fmt.Sprint("/d/", i, ".txt"): manifesttest.File(prose(6000, i))},
					tree{fmt.Sprint("/d/", i, ".txt.lock"): manifesttest.File(firstPage(prose(6000, i), i))})(n))
			}
			return all
		}},
		"nine-into-locked-zips": {"..rr", from(2, folder(prose, 0, 0, 9), dense("/d/file%d.zip", zip, 700, 0, 0, 9))},
		"armoured-after-growth": {"...rr", func(n int) tree { return folder(prose, n/3, 0, 10+12*min(n, 1)) }},
		"tiny-files-armoured": {"..rr", from(2,
			locked("", prose, func(data string, _ int) string { return data[:24] }),
			locked(".asc", prose, func(_ string, i int) string { return prose(32, 9, i) }))},
	})
}
