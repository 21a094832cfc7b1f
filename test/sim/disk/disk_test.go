package disk

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"
)

const volume, name = "/data/a", "/data/a/file"

func check(t interface{ Fatal(...any) }, errs ...error) {
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// create returns a file system with one empty file, whose name is durable.
func create(t interface{ Fatal(...any) }) (*FS, *file) {
	d := New()
	check(t, d.MkdirAll(volume, 0))
	f, createErr := d.Create(name, vfs.WriteCategoryUnspecified)
	folder, err := d.OpenDir(volume)
	check(t, createErr, err)
	check(t, folder.Sync())
	return d, f.(*file)
}

func read(d *FS, name string) ([]byte, error) {
	f, err := d.Open(name)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(f)
}

func afterPowerCut(t interface{ Fatal(...any) }, d *FS, chance float64) *FS {
	survivor := New()
	check(t, survivor.Copy(d, volume, volume, chance))
	return survivor
}

func TestAFileActsAsARealOneAndAPowerCutKeepsWhatWasSynced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	rapid.Check(t, func(t *rapid.T) {
		d, f := create(t)
		model, err := os.Create(path)
		check(t, err)
		defer model.Close()
		var synced []byte
		offsets := rapid.Int64Range(0, 3*pageSize)
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				data := bytes.Repeat([]byte{rapid.Byte().Draw(t, "byte")}, int(offsets.Draw(t, "size"))+1)
				at := offsets.Draw(t, "at")
				_, err := f.WriteAt(data, at)
				_, modelErr := model.WriteAt(data, at)
				check(t, err, modelErr)
			},
			"sync": func(t *rapid.T) {
				synced, err = os.ReadFile(path)
				check(t, err, f.Sync())
			},
			"truncate and sync": func(t *rapid.T) {
				size := offsets.Draw(t, "size")
				check(t, f.Truncate(size), model.Truncate(size), f.Sync())
				synced, err = os.ReadFile(path)
				check(t, err)
			},
			"": func(t *rapid.T) {
				now, err := os.ReadFile(path)
				check(t, err)
				for _, c := range []struct {
					disk *FS
					want []byte
				}{{d, now}, {afterPowerCut(t, d, 1), now}, {afterPowerCut(t, d, 0), synced}} {
					if got, err := read(c.disk, name); err != nil || !bytes.Equal(got, c.want) {
						t.Fatalf("read %d bytes (%v), want %d others", len(got), err, len(c.want))
					}
				}
			},
		})
	})
}

func TestANameNeedsItsFolderSynced(t *testing.T) {
	d, _ := create(t)
	check(t, d.Rename(name, name+"2"))
	if _, err := read(afterPowerCut(t, d, 0), name+"2"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a rename outlived a power cut without a sync: %v", err)
	}
	_, err := read(afterPowerCut(t, d, 0), name)
	check(t, err)
}

func TestAFullDiskTakesWritesOnceAHoleIsPunched(t *testing.T) {
	d, f := create(t)
	d.Volume(volume).Capacity = 2 * pageSize
	_, err := f.Write(bytes.Repeat([]byte{1}, 2*pageSize))
	check(t, err)
	if _, err := f.Write([]byte{2}); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("a write to a full disk gave %v", err)
	}
	check(t, f.Punch(0, pageSize))
	_, err = f.Write([]byte{2})
	check(t, err)
	if got, _ := read(d, name); got[0] != 0 || got[pageSize] != 1 || got[2*pageSize] != 2 {
		t.Error("the hole is not where it was punched")
	}
}

func TestABadSectorFailsUntilItIsWritten(t *testing.T) {
	d, f := create(t)
	data := make([]byte, 3*pageSize)
	_, err := f.Write(data)
	check(t, err, d.Spoil(name, pageSize+7))
	if n, err := f.ReadAt(data, 0); n != pageSize || !errors.Is(err, syscall.EIO) {
		t.Fatalf("a read over a bad sector gave %d bytes and %v", n, err)
	}
	_, writeErr := f.WriteAt(data[:pageSize], pageSize)
	_, err = f.ReadAt(data, 0)
	check(t, writeErr, err)
}
