package consensus

import (
	"bytes"
	"errors"
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestDamageToATableIsReportedInPlaceOfAPanic(t *testing.T) {
	for _, badSector := range []bool{false, true} {
		log, fs := slog.New(slog.DiscardHandler), vfs.FS(vfs.NewMem())
		d, err := openDisk(fs, "dir", 0, log, nil)
		must(err)
		must(errors.Join(d.db.Flush(), d.db.Close()))
		files, err := fs.List("dir")
		must(err)
		for _, file := range files {
			if strings.HasSuffix(file, ".sst") && !badSector {
				f, err := fs.OpenReadWrite("dir/"+file, vfs.WriteCategoryUnspecified)
				must(err)
				_, err = f.WriteAt(bytes.Repeat([]byte{0xa5}, 16), 16)
				must(errors.Join(err, f.Close()))
			}
		}
		fs = errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if badSector && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
				return syscall.EIO
			}
			return nil
		}))
		reported := make(chan error, 1)
		go func() {
			_, err := openDisk(fs, "dir", 0, log, func(err error) { reported <- err; select {} })
			if !errors.Is(err, ErrDamaged) {
				err = nil
			}
			reported <- err
		}()
		if err := <-reported; errors.Is(err, ErrDamaged) == badSector || errors.Is(err, syscall.EIO) != badSector {
			t.Fatalf("got %v", err)
		}
	}
}
