package headroom

import (
	"errors"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A node that joins or has fallen far behind takes its site's state this way.
func TestADatabaseIngestsATable(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	files := Reserve(vfs.Default, filepath.Join(dir, "headroom"), slog.New(slog.DiscardHandler)).FS(Compactions)
	db, err := pebble.Open(filepath.Join(dir, "db"), &pebble.Options{FS: files})
	check(err)
	path := filepath.Join(dir, "state.sst")
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	check(err)
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: db.TableFormat()})
	check(errors.Join(table.Set([]byte("key"), []byte("value")), table.Close()))

	check(db.Ingest(t.Context(), []string{path}))
	value, closer, err := db.Get([]byte("key"))
	check(err)
	if string(value) != "value" {
		t.Errorf("read %q", value)
	}
	check(errors.Join(closer.Close(), db.Close()))
}
