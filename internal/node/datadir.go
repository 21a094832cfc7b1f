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
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/inherit"
	"github.com/meshvault/meshvault/internal/migrate"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

// A data folder holds:
//
//	lock          held by the process that serves it
//	owner.json    the format, and whose folder it is
//	consensus/    the site's log and state, and this disk's identity
//	index/        its share of the chunk index, which can be rebuilt
//	shards/       its share of the packs, unless it has disks
//	disks.json    which disks it has
//	shardmap/     where on them each shard is, which can be rebuilt
//	flash/        shards on their way to the disks, and a cache of those
//	set-aside-*/  the six above, from a history that the site abandoned; disks.json is a copy, and the node has links to the shards
//	scrub.json    how far the scrub has got
//	headroom/     space set aside for the day that something else fills the disk
const (
	// dataFormat makes releases before 0.4 refuse the folder. It stays as it is, so that a node can go back until its site has a later format on.
	dataFormat, oldestFormat = 4, 1

	lockFile     = "lock"
	ownerFile    = "owner.json"
	consensusDir = "consensus"
	shardsDir    = "shards"
	indexDir     = "index"
	mapDir       = "shardmap"
	headroomDir  = "headroom"
)

type owner struct {
	Format int    `json:"format"`
	Mesh   string `json:"mesh"` // a hash of the root certificate
	Site   string `json:"site"`
	Node   string `json:"node"`
}

func ownerOf(cfg *config.Node) owner {
	root := sha256.Sum256(cfg.Credentials.RootPEM())
	return owner{dataFormat, hex.EncodeToString(root[:16]), cfg.Site, cfg.Name}
}

// label names the owner on its disks.
func (o owner) label() string {
	hash := sha256.Sum256([]byte(o.Mesh + "/" + o.Site))
	return o.Node + "-" + hex.EncodeToString(hash[:6])
}

// claimDir creates and locks a data folder, and refuses one that is not this node's.
func claimDir(dir string, cfg *config.Node) (unlock io.Closer, err error) {
	if err := checkMounted(dir, cfg); err != nil {
		return nil, err
	}
	if err := vfsutil.MakeDir(vfs.Default, dir); err != nil {
		return nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(dir, lockFile))
	if _, isPath := errors.AsType[*fs.PathError](err); isPath {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("another meshvault process is using it (%w)", err)
	}
	if err := inheritDir(vfs.Default, dir); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	if err := checkOwner(dir, ownerOf(cfg)); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// inheritDir makes durable what earlier runs have left in the data folder. The store of shards does the
// same for its own folders, which may be on disks that hang.
func inheritDir(files vfs.FS, dir string) error {
	return inherit.Tree(files, dir, func(path string) bool {
		name := filepath.Base(path)
		if filepath.Dir(path) != filepath.Clean(dir) {
			return name == shardsDir
		}
		return name != consensusDir && name != indexDir && name != mapDir && !strings.HasPrefix(name, shard.AsidePrefix)
	})
}

func checkOwner(dir string, self owner) error {
	path := filepath.Join(dir, ownerFile)
	text, err := vfsutil.ReadFile(vfs.Default, path)
	if errors.Is(err, fs.ErrNotExist) {
		// Volumes say whose they are, and so may be on a disk that is mounted at shards/.
		for _, name := range []string{filepath.Join(shardsDir, "00"), indexDir, consensusDir} {
			if _, err := vfs.Default.Stat(filepath.Join(dir, name)); err == nil {
				return fmt.Errorf("it holds %s but no %s, so it is not a whole data folder; give the node an empty one", name, ownerFile)
			}
		}
		return writeOwner(path, self)
	}
	if err != nil {
		return err
	}
	var found owner
	switch err := json.Unmarshal(text, &found); {
	case err != nil:
		return fmt.Errorf("%s is damaged (%w); give the node an empty folder, and the site will fill it", ownerFile, err)
	case found.Format < oldestFormat || found.Format > self.Format:
		return fmt.Errorf("it has format %d, and this version of meshvault reads formats %d to %d", found.Format, oldestFormat, self.Format)
	case found.Mesh != self.Mesh:
		return fmt.Errorf("it belongs to node %q of another mesh; check --config and --data", found.Node)
	case found.Site != self.Site || found.Node != self.Node:
		return fmt.Errorf("it belongs to node %q of site %q, not to %s; check --config and --data, or give kit rebuild-site each node as NAME=ADDRESS", found.Node, found.Site, self.Node)
	case found != self:
		if err := migrate.DataFolder(dir); err != nil {
			return err
		}
		return writeOwner(path, self)
	}
	return nil
}

func writeOwner(path string, self owner) error {
	text, err := json.Marshal(self)
	if err != nil {
		return err
	}
	return vfsutil.WriteFile(vfs.Default, path, append(text, '\n'))
}

// setAside makes the disk look empty without deleting anything, and returns where its contents went.
func setAside(files vfs.FS, dir string) (string, error) {
	aside := filepath.Join(dir, shard.AsidePrefix+rand.Text()[:8])
	if err := files.MkdirAll(aside, 0o700); err != nil {
		return "", err
	}
	move := func(name string) error {
		if err := files.Rename(filepath.Join(dir, name), filepath.Join(aside, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return errors.Join(vfsutil.SyncDir(files, aside), vfsutil.SyncDir(files, dir))
	}
	if err := errors.Join(shard.SetAside(files, dir, aside, move), move(indexDir)); err != nil {
		return "", err
	}
	// The identity comes last, so a disk that is set aside only in part still has it, and is set aside again.
	return aside, move(consensusDir)
}
