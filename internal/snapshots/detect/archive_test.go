package detect

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/ulikunitz/xz"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

var encoders = map[string]func(io.Writer) (io.WriteCloser, error){
	".xz":  func(w io.Writer) (io.WriteCloser, error) { return xz.WriterConfig{DictCap: 1 << 16}.NewWriter(w) },
	".zst": func(w io.Writer) (io.WriteCloser, error) { return zstd.NewWriter(w, zstd.WithWindowSize(1<<16)) },
	".lz4": func(w io.Writer) (io.WriteCloser, error) { return lz4.NewWriter(w), nil },
}

func pack(t *testing.T, extension, data string) string {
	var out strings.Builder
	w, err := encoders[extension](&out)
	if err != nil {
		t.Fatal(err)
	}
	_, _ = io.WriteString(w, data) // A Builder never fails.
	_ = w.Close()
	return out.String()
}

func TestAnArchiveIsJudgedByWhatItHolds(t *testing.T) {
	docs := locked("", prose, func(data string, _ int) string { return data })
	for extension := range encoders {
		rotated := locked(extension, prose, func(data string, _ int) string { return pack(t, extension, data+"one more line") })
		ruined := locked(extension, noise, func(data string, _ int) string { return pack(t, extension, data) })
		tell(t, map[string]story{
			"logs" + extension:  {"....", from(2, docs, rotated)},
			"noise" + extension: {"..rr", from(2, docs, ruined)},
		})
	}
}

func TestUnpackingADamagedArchiveIsBounded(t *testing.T) {
	text := strings.Repeat("line\n", 40_000)
	archives := map[string]string{
		".gz":  gzipped(text),
		".bz2": "\x42\x5a\x68\x39\x31\x41\x59\x26\x53\x59\xde\x45\x96\x3c\x01\x38\x7f\xc1\x00\x00\x10\x02\x25\x20\x00\x50\x66\x80\x29\x50\xf5\x38\x04\x2a\x30\x10\xa8\xc0\x42\xa3\xc0\x42\xa3\x01\x0a\x8f\x8b\xb9\x22\x9c\x28\x48\x6f\x22\xcb\x1e\x00",
	}
	for extension := range encoders {
		archives[extension] = pack(t, extension, text)
	}
	for extension, archive := range archives {
		if got := unpack(strings.NewReader(archive)); string(got) != text[:unpackedSize] {
			t.Errorf("%s unpacks to %.20q", extension, got)
		}
		random := rand.New(rand.NewPCG(1, 2))
		for at := range min(len(archive), 48) {
			if got := unpack(strings.NewReader(archive[:at])); len(got) > 0 && string(got) != text[:unpackedSize] {
				t.Errorf("%d bytes of %s unpack to %d bytes", at, extension, len(got))
			}
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			for _, value := range []byte{36, 0x98, byte(random.Uint32())} { // The first two ask xz for 1 GiB and zstd for half of that.
				damaged := []byte(archive)
				damaged[at] = value
				unpack(bytes.NewReader(damaged))
			}
			if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 100<<20 {
				t.Errorf("damage at byte %d of %s takes %d bytes of memory", at, extension, after.TotalAlloc-before.TotalAlloc)
			}
		}
	}
}

func TestAnArchiveWhoseFirstBlockSpansChunksIsOpened(t *testing.T) {
	file := func(extension, data string) tree {
		var parts []any
		for part := range slices.Chunk([]byte(data), 20_000) {
			parts = append(parts, string(part))
		}
		return tree{"/d/a.log" + extension: manifesttest.File(parts...)}
	}
	log := prose(1_100_000)
	for _, extension := range []string{".zst", ".lz4"} {
		becomes := func(data string) func(int) tree { return from(2, file("", log), file(extension, data)) }
		tell(t, map[string]story{
			"log" + extension:       {"....", becomes(pack(t, extension, log+prose(200_000, 1)))},
			"noise" + extension:     {"..rr", becomes(pack(t, extension, noise(900_000)))},
			"signature" + extension: {"..rr", becomes(compressors[extension] + noise(900_000))},
		})
	}
}

func TestAZstdFileWithALongWindowIsOpened(t *testing.T) {
	text := prose(200_000)
	packed := []byte(pack(t, ".zst", text))
	packed[5] = 21 << 3 // 2 GiB
	if got := unpack(bytes.NewReader(packed)); string(got) != text[:unpackedSize] {
		t.Errorf("it unpacks to %.20q", got)
	}
}

func TestAnArchiveThatTheSiteLacksIsNotTakenForNoise(t *testing.T) {
	a := archive{chunks: []chunk.Name{{1}}}
	if _, err := a.open(t.Context(), chunk.Map{}); !errors.Is(err, errUnreadable) {
		t.Errorf("the error is %v", err)
	}
}
