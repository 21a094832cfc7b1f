// Package inventory describes a folder, so that a restore can be compared with its source.
package inventory

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// An Inventory describes everything below a folder, by relative path.
type Inventory map[string]Item

// An Item is one name in a folder. Only regular files have more than a mode.
type Item struct {
	Mode     fs.FileMode
	Modified int64 // nanoseconds
	Size     int64
	Content  Digest
}

// Digest is the SHA-256 of a file, a hash that the product doesn't use.
type Digest [sha256.Size]byte

// DigestOf reads a file, and returns its digest and size.
func DigestOf(path string) (Digest, int64, error) {
	f, err := os.Open(path)
	if err != nil {
		return Digest{}, 0, err
	}
	defer f.Close()
	h := sha256.New()
	size, err := io.Copy(h, f)
	return Digest(h.Sum(nil)), size, err
}

// Take reads a folder. It skips the content of files whose size and time are as in
// earlier, which must be nil for a restore.
func Take(ctx context.Context, dir string, earlier Inventory) (Inventory, error) {
	all := Inventory{}
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || path == dir {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		name, it := path[len(dir)+1:], Item{Mode: info.Mode()}
		if it.Mode.IsRegular() {
			it.Modified, it.Size, it.Content = info.ModTime().UnixNano(), info.Size(), earlier[name].Content
			if it != earlier[name] {
				it.Content, _, err = DigestOf(path)
			}
		}
		all[name] = it
		return errors.Join(err, ctx.Err())
	})
	return all, err
}

// Compare describes one way in which a restore differs from its source.
func (want Inventory) Compare(got Inventory) error {
	for path, w := range want {
		switch g, ok := got[path]; {
		case !ok:
			return fmt.Errorf("%q is missing", path)
		case g.Content != w.Content:
			return fmt.Errorf("%q has other content", path)
		case g != w:
			return fmt.Errorf("%q has mode %v and time %d, not %v and %d", path, g.Mode, g.Modified, w.Mode, w.Modified)
		}
	}
	for path := range got {
		if _, ok := want[path]; !ok {
			return fmt.Errorf("%q was not in the source", path)
		}
	}
	return nil
}

// Fingerprint stands for the whole inventory, where that is on another machine.
func (want Inventory) Fingerprint() string {
	h := sha256.New()
	for _, path := range slices.Sorted(maps.Keys(want)) {
		it := want[path]
		fmt.Fprintf(h, "%q %o %d %x\n", path, it.Mode, it.Modified, it.Content)
	}
	return hex.EncodeToString(h.Sum(nil)[:16])
}
