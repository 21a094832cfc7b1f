package qemu

import (
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// scratchSuffix ends the name of the node for an overlay's file.
const scratchSuffix = "-file"

// scratchSize is more than the overlay of a disk can ever take, with its tables.
func scratchSize(disk int64) int64 { return (disk + disk/256 + 64<<20) &^ (1<<20 - 1) }

// addOverlays gives each drive an empty image that is backed by the disk. A job will copy old bytes into it just
// before the guest overwrites them.
//
// If that copy fails, QEMU fails the guest's write. So the image lies on a quorum of its file and a node that
// discards all, of which one must succeed. A full scratch disk then costs the backup, and the guest nothing.
func (s *session) addOverlays() error {
	key := rand.Text()
	for _, d := range s.drives {
		file := filepath.Join(s.dir, d.view)
		if err := d.createOverlay(file, key); err != nil {
			return err
		}
		// A quorum can't grow. The file is sparse.
		if err := errors.Join(os.Truncate(file, scratchSize(d.Image.Size)), giveTo(file, s.Monitor)); err != nil {
			return err
		}
	}
	// Last, so that QEMU's user can't put a symlink where root is about to write.
	if err := giveTo(s.dir, s.Monitor); err != nil {
		return err
	}
	for _, d := range s.drives {
		err := s.addOverlay(d, key, object{
			"driver": "qcow2", "node-name": d.view, "backing": d.Name,
			"file": object{"driver": "quorum", "vote-threshold": 1, "read-pattern": "fifo", "children": []object{
				{"driver": "file", "node-name": d.view + scratchSuffix, "filename": filepath.Join(s.dir, d.view)},
				{"driver": "null-co", "size": scratchSize(d.Image.Size), "read-zeroes": true},
			}},
			// Tables that could not be written must never be read back.
			"l2-cache-size": d.Image.Size/8192 + 1<<20, "refcount-cache-size": d.Image.Size/16384 + 1<<20, "cache-clean-interval": 0,
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// isEncrypted reports whether the overlay must be encrypted too. Its key is never stored.
func (d *drive) isEncrypted() bool {
	return slices.ContainsFunc(d.Image.layers(), func(i *imageInfo) bool {
		return i.Encrypted || strings.Contains(i.Filename, `key-secret"`) // The name has the options of the nodes below.
	})
}

func (d *drive) createOverlay(file, key string) error {
	cmd := exec.Command("qemu-img", "create", "-f", "qcow2")
	if d.isEncrypted() {
		// A random key needs few rounds. QEMU times them, and fails if they take no tick of its clock, as those of SHA-256 can.
		cmd.Args = append(cmd.Args, "--object", "secret,id=key,file="+fromInput,
			"-o", "encrypt.format=luks,encrypt.key-secret=key,encrypt.iter-time=10,encrypt.hash-alg=sha512")
		cmd.Stdin = strings.NewReader(key)
	}
	cmd.Args = append(cmd.Args, "--", file, strconv.FormatInt(d.Image.Size, 10))
	_, err := output(cmd)
	return err
}

func (s *session) addOverlay(d *drive, key string, options object) error {
	if !d.isEncrypted() {
		return s.call("blockdev-add", options, nil)
	}
	if err := s.call("object-add", object{"qom-type": "secret", "id": d.view, "data": key}, nil); err != nil {
		return err
	}
	options["encrypt"] = object{"format": "luks", "key-secret": d.view}
	return errors.Join(s.call("blockdev-add", options, nil), s.call("object-del", object{"id": d.view}, nil))
}
