package sourcelist

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/backup"
)

// Gone returns those of a dataset's earlier sources that no longer exist, up to record.MaxPathBytes of them.
// It looks only in folders that hold one of the present sources. Elsewhere a disk may be missing.
func Gone(sources []backup.Source, earlier [][]byte) (gone [][]byte) {
	if len(earlier) == 0 {
		return nil
	}
	// beside has a present source of each folder, by the folder's path in the snapshot.
	beside, named := map[string]string{}, map[string]bool{}
	for _, s := range sources {
		stored := filepath.ToSlash(cmp.Or(s.As, s.Path))
		named[stored] = true
		if s.Path != "" && s.Path != s.MappedFrom {
			beside[path.Dir(stored)] = s.Path
		}
	}
	size := 0
	for _, source := range earlier {
		neighbour := beside[path.Dir(string(source))]
		if neighbour == "" || named[string(source)] || size+len(source) > record.MaxPathBytes {
			continue
		}
		_, err := os.Lstat(filepath.Join(filepath.Dir(neighbour), path.Base(string(source))))
		if _, neighbourErr := os.Lstat(neighbour); errors.Is(err, fs.ErrNotExist) && neighbourErr == nil {
			gone, size = append(gone, source), size+len(source)
		}
	}
	return gone
}
