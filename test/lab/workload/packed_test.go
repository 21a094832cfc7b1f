package workload

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/test/lab/inventory"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// tinyShelf has Debian's programs for both versions.
func tinyShelf(t *testing.T, seed uint64) *Shelf {
	t.Helper()
	s, err := NewShelf(t.Context(), Config{Seed: seed, Scale: 0.002, Corpus: testCorpus(), Cache: t.TempDir(), SecondTools: "/usr/bin"})
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range Packings() {
		if err := s.Check(t.Context(), p.Name); err != nil {
			t.Skip(err)
		}
	}
	return s
}

func installed(t *testing.T, s *Shelf, packing string, night int) (dir string) {
	t.Helper()
	p, err := FindPacking(packing)
	if dir = filepath.Join(t.TempDir(), "host"); err == nil {
		_, err = s.Install(t.Context(), p, night, dir)
	}
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

// digests returns a name for each content in a folder.
func digests(t *testing.T, dir string) map[inventory.Digest]string {
	t.Helper()
	items, err := inventory.Take(t.Context(), dir, nil)
	if err != nil {
		t.Fatal(err)
	}
	found := map[inventory.Digest]string{}
	for name, item := range items {
		if item.Mode.IsRegular() {
			found[item.Content] = name
		}
	}
	return found
}

// unpack opens every file of a folder, and those that come out of them, with the usual programs.
const unpack = `
open() {
	local f=$1 out; out=$(mktemp -d "$work/XXXXXX")
	case $(head -c4 "$f" | od -An -tx1 | tr -d ' '):$f in
	1f8b*) gzip -dc <"$f" >"$out/x" ;;
	28b52ffd*) zstd -dc <"$f" >"$out/x" ;;
	fd377a58*) xz -dc <"$f" >"$out/x" ;;
	504b0304*) (cd "$out" && jar -xf "$f") ;;
	2e2f0000*) tar -xf "$f" -C "$out" ;;
	*.deb) dpkg-deb -x "$f" "$out" ;;
	*.qcow2 | *.vmdk) qemu-img convert "$f" "$out/x" ;;
	*.raw) e2fsck -fn "$f" && debugfs -R "rdump / $out" "$f" ;;
	esac
	for f in "$out"/x "$out"/WEB-INF/lib/*; do [ ! -f "$f" ] || open "$f"; done
}
work=$1
mapfile -t files < <(find "$work" -type f)
for file in "${files[@]}"; do open "$file"; done`

// A floor means nothing unless the packed files hold the very content that it is taken from.
func TestEachPackingHoldsItsPlainContent(t *testing.T) {
	t.Parallel()
	s := tinyShelf(t, 1)
	for _, p := range Packings() {
		plain := p.Plain
		switch {
		case p.Name == "disk" || p.Name == "second-machine":
			plain = "software"
		case p.Name == plain || p.Large || p.Name == "dump-custom": // pg_restore words its output differently.
			continue
		}
		t.Run(p.Name, func(t *testing.T) {
			t.Parallel()
			want, dir := digests(t, installed(t, s, plain, 1)), installed(t, s, p.Name, 1)
			if len(want) == 0 || maps.Equal(want, digests(t, installed(t, s, plain, 0))) || maps.Equal(want, digests(t, dir)) {
				t.Fatalf("%s is empty, did not change overnight, or was not packed", plain)
			}
			if _, err := proc.Here().Succeed(t.Context(), exec.Command("bash", "-ec", unpack, "unpack", dir)); err != nil {
				t.Fatal(err)
			}
			got := digests(t, dir)
			for sum, name := range want {
				if got[sum] == "" {
					t.Errorf("%s is missing or differs", name)
				}
			}
		})
	}
}

func TestPackedContentFollowsTheSeed(t *testing.T) {
	t.Parallel()
	shelves := []*Shelf{tinyShelf(t, 1), tinyShelf(t, 1), tinyShelf(t, 2)}
	for _, plain := range []string{"dump", "software", "classes", "sheets", "logs"} {
		var content [3][]string
		for i, s := range shelves {
			dir := installed(t, s, plain, 1)
			for _, name := range slices.Sorted(maps.Values(digests(t, dir))) {
				text, err := os.ReadFile(filepath.Join(dir, name))
				if err != nil {
					t.Fatal(err)
				}
				// pg_dump writes a random key into two lines.
				lines := slices.DeleteFunc(strings.Split(string(text), "\n"), func(line string) bool { return strings.Contains(line, "restrict ") })
				content[i] = append(content[i], lines...)
			}
			slices.Sort(content[i])
		}
		if !slices.Equal(content[0], content[1]) || slices.Equal(content[0], content[2]) {
			t.Errorf("%s differs for one seed, or not for two", plain)
		}
	}
}

func TestThePackedFleetReportsEveryChangeAndComesAgainFromItsCache(t *testing.T) {
	t.Parallel()
	cfg := tinyShelf(t, 1).cfg
	cfg.Sites, cfg.Dir = 4, t.TempDir()
	first := runNightsOf(t, cfg)
	if cfg.Dir = t.TempDir(); !maps.Equal(first, runNightsOf(t, cfg)) {
		t.Error("one cache gave two fleets")
	}
}

func TestAMissingProgramIsNamedBeforeAnythingIsMade(t *testing.T) {
	cfg := tinyShelf(t, 1).cfg
	cfg.Sites, cfg.Dir, cfg.SecondTools = 4, t.TempDir(), t.TempDir()
	if _, err := New(t.Context(), cfg); err == nil || !strings.Contains(err.Error(), "second version of zstd") {
		t.Errorf("without second tools: %v", err)
	}
	t.Setenv("PATH", t.TempDir())
	if err := newShelf(cfg, nil).Check(t.Context(), "war"); err == nil || !strings.Contains(err.Error(), `"jar"`) {
		t.Errorf("without jar: %v", err)
	}
}
