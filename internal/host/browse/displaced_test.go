package browse

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

func TestFindMatchesDisplacedFilesByTheirOldPathsInEachSnapshotThatHasThem(t *testing.T) {
	plain := mt.Tree{"/var/log": mt.File("new"), "/etc/conf": mt.File("conf")}
	once := plain.WithDisplaced(mt.Tree{"/var/log": mt.File("old"), "/etc/conf": mt.File("old")})
	twice := plain.WithDisplaced(mt.Tree{"/etc/conf": mt.File("old")}, mt.Tree{"/var/log": mt.File("old")})
	nights := []struct {
		tree      mt.Tree
		displaced string
	}{{once, " /meshvault-displaced/1/var/log"}, {once, " /meshvault-displaced/1/var/log"}, {twice, " /meshvault-displaced/2/var/log"}, {plain, ""}}
	for pattern, found := range map[string]string{"log": "/var/log", "/var/log": "/var/log", "/var": "/var /var/log"} {
		for _, swamped := range []bool{false, true} {
			store, finder := chunk.Map{}, &Finder{swamped: swamped}
			if err := finder.Filter.Include.Add(pattern, false); err != nil {
				t.Fatal(err)
			}
			for i, night := range nights {
				var got []string
				err := finder.Search(t.Context(), store, night.tree.Build(store), func(m Match) error { got = append(got, m.Path); return nil })
				if want := found + night.displaced; err != nil || strings.Join(got, " ") != want {
					t.Errorf("%s finds %q in night %d, want %q: %v", pattern, got, i, want, err)
				}
			}
		}
	}
}
