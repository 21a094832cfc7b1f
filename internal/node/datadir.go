package node

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshvault/internal/config"
)

// A data folder holds:
//
//	lock          held by the process that serves it
//	owner.json    the format, and whose folder it is
//	consensus/    the site's log and state, and this disk's identity
//	shards/       this node's share of the packs
//	index/        its share of the chunk index, which can be rebuilt
//	set-aside-*/  the three above, from a history that the site abandoned
//	ballast/      space set aside for the day that something else fills the disk
const (
	dataFormat   = 1
	lockFile     = "lock"
	ownerFile    = "owner.json"
	consensusDir = "consensus"
	ballastDir   = "ballast"
)

// contents lists what makes a node remember anything. The identity comes last,
// so a disk that is set aside only in part still has it, and is set aside again.
func contents() []string { return []string{"shards", "index", consensusDir} }

type owner struct {
	Format int    `json:"format"`
	Mesh   string `json:"mesh"` // a hash of the root certificate
	Site   string `json:"site"`
	Node   string `json:"node"`
}

// claimDir creates and locks a data folder, and refuses one that is not this node's.
func claimDir(dir string, cfg *config.Node) (unlock io.Closer, err error) {
	if err := vfs.Default.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	syncDir(filepath.Dir(dir))
	lock, err := vfs.Default.Lock(filepath.Join(dir, lockFile))
	if _, isPath := errors.AsType[*fs.PathError](err); isPath {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("another meshvault process is using it (%w)", err)
	}
	root := sha256.Sum256(cfg.Credentials.RootPEM())
	if err := checkOwner(dir, owner{dataFormat, hex.EncodeToString(root[:16]), cfg.Site, cfg.Name}); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func checkOwner(dir string, self owner) error {
	path := filepath.Join(dir, ownerFile)
	text, err := readFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		for _, name := range contents() {
			if _, err := vfs.Default.Stat(filepath.Join(dir, name)); err == nil {
				return fmt.Errorf("it holds %s but no %s, so it is not a whole data folder; give the node an empty one", name, ownerFile)
			}
		}
		if text, err = json.Marshal(self); err != nil {
			return err
		}
		return writeFile(path, append(text, '\n'))
	}
	if err != nil {
		return err
	}
	var found owner
	switch err := json.Unmarshal(text, &found); {
	case err != nil:
		return fmt.Errorf("%s is damaged (%w); give the node an empty folder, and the site will fill it", ownerFile, err)
	case found.Format != self.Format:
		return fmt.Errorf("it has format %d, and this version of meshvault reads format %d", found.Format, self.Format)
	case found.Mesh != self.Mesh:
		return fmt.Errorf("it belongs to node %q of another mesh; check --config and --data", found.Node)
	case found != self:
		return fmt.Errorf("it belongs to node %q of site %q, not to %s; check --config and --data", found.Node, found.Site, self.Node)
	}
	return nil
}

// setAside makes the disk look empty without deleting anything, and returns
// where its contents went.
func setAside(dir string) (string, error) {
	aside := filepath.Join(dir, "set-aside-"+rand.Text()[:8])
	if err := vfs.Default.MkdirAll(aside, 0o700); err != nil {
		return "", err
	}
	for _, name := range contents() {
		if err := vfs.Default.Rename(filepath.Join(dir, name), filepath.Join(aside, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
		syncDir(aside)
		syncDir(dir)
	}
	return aside, nil
}

func readFile(path string) ([]byte, error) {
	f, err := vfs.Default.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}

// writeFile creates a file in one durable step.
func writeFile(path string, data []byte) error {
	f, err := vfs.Default.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	defer syncDir(filepath.Dir(path))
	return vfs.Default.Rename(path+".new", path)
}

// syncDir makes a folder's entries durable, on systems that can.
func syncDir(path string) {
	if dir, err := vfs.Default.OpenDir(path); err == nil {
		_ = dir.Sync() // Windows refuses.
		_ = dir.Close()
	}
}
