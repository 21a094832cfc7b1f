package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/test/lab/inventory"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// recipe is part of every path in the cache. Raise it when a source or a packer changes what it makes.
const recipe = 1

// plainFolder is where, in a night's folder, a source puts its uncompressed content.
const plainFolder = "plain"

// A source makes content night after night.
type source struct {
	name  string
	bytes int      // at scale 1
	needs []string // programs
	make  func(context.Context, *batch) error
}

// A lot is one run of a source's nights.
type lot struct {
	*source
	seed uint64
	size int
}

func (s *source) lot(seed uint64, scale float64) lot {
	return lot{s, seed, max(1, int(scale*float64(s.bytes)))}
}

// A batch is the making of one night of a lot.
type batch struct {
	*Shelf
	lot
	night       night
	dir, before string // the folders of this night and of the last, if there was one
	rng         *rand.Rand
}

// A Shelf makes the files of packings, and keeps them in a cache that several processes may share.
// Real programs put the time and random keys into their files, so only the cache gives two runs the very same bytes.
type Shelf struct {
	cfg      Config
	corpus   *corpus
	versions sync.Map // by a program's path
}

// NewShelf returns a shelf. Of cfg it uses the seed, the scale, the corpus, the cache and the second tools.
func NewShelf(ctx context.Context, cfg Config) (*Shelf, error) {
	cfg.Kind = "packed"
	if err := cfg.Check(); err != nil {
		return nil, err
	}
	c, err := loadCorpus(ctx, cfg.Corpus, fleets()[cfg.Kind].largestFile, rand.New(rand.NewPCG(cfg.Seed, 0)))
	return newShelf(cfg, c), err
}

func newShelf(cfg Config, c *corpus) *Shelf { return &Shelf{cfg: cfg, corpus: c} }

// Check returns an error if a packing can't be made on this machine.
func (s *Shelf) Check(ctx context.Context, packing string) error {
	p, err := FindPacking(packing)
	if err != nil {
		return err
	}
	if !filepath.IsAbs(s.cfg.Cache) {
		return fmt.Errorf("%s needs a folder for its cache, named by an absolute path: see --cache", packing)
	}
	for _, program := range p.source.needs {
		if _, err := s.find(tool{name: program}); err != nil {
			return fmt.Errorf("%s: %w", packing, err)
		}
	}
	if _, err = s.MadeBy(ctx, p); err != nil {
		return fmt.Errorf("%s: %w", packing, err)
	}
	return nil
}

// A tool is a program, or a library of this one.
type tool struct {
	name    string
	second  bool // it is in Config.SecondTools
	builtIn bool
}

func (s *Shelf) find(t tool) (string, error) {
	if t.second {
		path, err := exec.LookPath(filepath.Join(s.cfg.SecondTools, t.name))
		if err != nil || s.cfg.SecondTools == "" {
			return "", fmt.Errorf("a second version of %s is missing: run `micromamba create -p DIR -c conda-forge zstd=1.5.7 gzip xz` "+
				"and pass --second-tools DIR/bin, or pass --second-tools /usr/bin to do with one version", t.name)
		}
		return filepath.Abs(path)
	}
	// Debian keeps PostgreSQL's server off the path.
	if found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/" + t.name); len(found) > 0 {
		return found[len(found)-1], nil
	}
	if err := proc.Require(t.name); err != nil {
		return "", err
	}
	return exec.LookPath(t.name)
}

// MadeBy returns the name and version of the program that packs the files, or nothing for plain ones.
func (s *Shelf) MadeBy(ctx context.Context, p Packing) (string, error) {
	t := p.packer.tool
	if t.name == "" {
		return "", nil
	} else if t.builtIn {
		return t.name + " " + runtime.Version(), nil
	}
	path, err := s.find(t)
	if err != nil {
		return "", err
	}
	version, _ := s.versions.LoadOrStore(path, sync.OnceValues(func() (string, error) {
		r, err := proc.Here().Succeed(ctx, exec.Command(path, "--version"))
		return t.name + " " + string(regexp.MustCompile(`\d+(\.\d+)+`).Find(append(r.Stdout, r.Stderr...))), err
	}))
	return version.(func() (string, error))()
}

// cached returns a folder of the cache, which fill makes if it is not there. A folder is whole or absent.
func (s *Shelf) cached(l lot, name string, fill func(dir string) error) (string, error) {
	lotName := fmt.Sprintf("%s-%d-%x", l.name, l.size, hashOf(l.seed, s.cfg.Seed, s.cfg.Corpus))
	dir := filepath.Join(s.cfg.Cache, fmt.Sprint("packed-", recipe), lotName, name)
	lock, err := create(dir+".lock", 0)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return "", err
	}
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return dir, err
	}
	partial := dir + ".partial"
	if err := cmp.Or(os.RemoveAll(partial), os.Mkdir(partial, folderMode)); err != nil {
		return "", err
	}
	if err := fill(partial); err != nil {
		return "", errors.Join(fmt.Errorf("make %s of %s: %w", name, l.name, err), os.RemoveAll(partial))
	}
	return dir, os.Rename(partial, dir)
}

func hashOf(values ...any) uint64 {
	h := fnv.New64a()
	fmt.Fprintln(h, values...)
	return h.Sum64()
}

// content returns the folder of a lot's night.
func (s *Shelf) content(ctx context.Context, l lot, n night) (_ string, err error) {
	b := &batch{Shelf: s, lot: l, night: n, rng: rand.New(rand.NewPCG(l.seed, hashOf(l.name, n)))}
	if n > 0 {
		if b.before, err = s.content(ctx, l, n-1); err != nil {
			return "", err
		}
	}
	dir, err := s.cached(l, fmt.Sprint("night-", n), func(dir string) error {
		b.dir = dir
		return l.make(ctx, b)
	})
	if err == nil && n > 0 {
		err = os.RemoveAll(filepath.Join(b.before, stateFolder))
	}
	return dir, err
}

// stateFolder is for what only the making of the next night needs.
const stateFolder = "state"

// files returns where the cache has each file of a host on one night, by its name.
func (s *Shelf) files(ctx context.Context, p Packing, l lot, n night) (map[string]string, error) {
	madeBy, err := s.MadeBy(ctx, p)
	if err != nil {
		return nil, err
	}
	nights := []night{n}
	if p.keeps && n > 0 {
		nights = []night{n - 1, n}
	}
	files := map[string]string{}
	for _, n := range nights {
		dir, err := s.content(ctx, l, n)
		if err != nil {
			return nil, err
		}
		folders := p.packer.folders
		if p.packer.pack != nil {
			j := &job{Shelf: s, tool: p.packer.tool, night: n, plain: filepath.Join(dir, plainFolder)}
			dir, err = s.cached(l, fmt.Sprintf("night-%d-%s-%x", n, p.Name, hashOf(madeBy)), func(out string) error {
				j.out = out
				return p.packer.pack(ctx, j)
			})
			if folders = []string{"."}; err != nil {
				return nil, err
			}
		}
		for _, folder := range folders {
			names, err := filesIn(filepath.Join(dir, folder))
			if err != nil {
				return nil, err
			}
			for _, name := range names {
				files[filepath.Join(folder, name)] = filepath.Join(dir, folder, name)
			}
		}
	}
	return files, nil
}

// Install makes a folder hold a packing's files of one night, and returns the size of those that are new or changed.
func (s *Shelf) Install(ctx context.Context, p Packing, n int, dir string) (changed int64, err error) {
	e := &editor{attic: dir + ".old"}
	err = errors.Join(s.install(ctx, e, p, p.source.lot(s.cfg.Seed, s.cfg.Scale), night(n), dir), os.RemoveAll(e.attic))
	for _, c := range e.changes {
		info, err := os.Stat(c.Path)
		if err != nil {
			return 0, err
		}
		changed += info.Size()
	}
	return changed, err
}

// install leaves alone the files that are as they should be.
func (s *Shelf) install(ctx context.Context, e *editor, p Packing, l lot, n night, dir string) error {
	wanted, err := s.files(ctx, p, l, n)
	if err := cmp.Or(err, os.MkdirAll(dir, folderMode)); err != nil {
		return err
	}
	present, err := filesIn(dir)
	if err != nil {
		return err
	}
	old := map[string]string{}
	for _, name := range present {
		if from, ok := wanted[name]; ok && sameContent(from, filepath.Join(dir, name)) {
			delete(wanted, name)
		} else if old[name], err = e.retire(filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(wanted)) {
		e.changed(filepath.Join(dir, name), old[name])
		if err := copyFile(wanted[name], filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	return nil
}

func sameContent(a, b string) bool {
	sumA, _, errA := inventory.DigestOf(a)
	sumB, _, errB := inventory.DigestOf(b)
	return errA == nil && errB == nil && sumA == sumB
}

// patchLimit is the largest base that zstd takes.
const patchLimit = 2<<30 - 1

// PatchBytes returns the size of night 1's files, joined, as `zstd -12 --patch-from` all that the sites have by then.
// It is zero if that is more than zstd can take.
func (s *Shelf) PatchBytes(ctx context.Context, p Packing) (int64, error) {
	l := p.source.lot(s.cfg.Seed, s.cfg.Scale)
	dir, err := s.cached(l, "patch-"+p.Name, func(dir string) error {
		base, target := filepath.Join(dir, "base"), filepath.Join(dir, "target")
		defer os.Remove(base)
		defer os.Remove(target)
		if err := errors.Join(s.join(ctx, base, p.Name, 0), s.join(ctx, target, p.Name, 1)); err != nil {
			return err
		}
		if p.After != "" {
			if err := s.join(ctx, base, p.After, 1); err != nil {
				return err
			}
		}
		info, err := os.Stat(base)
		if err != nil {
			return err
		}
		var size byteCount
		if info.Size() <= patchLimit {
			cmd := exec.Command("zstd", "-12", "--long=31", "--quiet", "--stdout", "--patch-from", base, target)
			cmd.Stdout = &size
			_, err = proc.Here().Succeed(ctx, cmd)
		}
		return errors.Join(err, os.WriteFile(filepath.Join(dir, "bytes"), fmt.Append(nil, size), fileMode))
	})
	if err != nil {
		return 0, err
	}
	size, err := readNumber(filepath.Join(dir, "bytes"))
	return int64(size), err
}

// join appends a night's files to one, in the order of their names.
func (s *Shelf) join(ctx context.Context, to, packing string, n night) error {
	p, err := FindPacking(packing)
	if err != nil {
		return err
	}
	files, err := s.files(ctx, p, p.source.lot(s.cfg.Seed, s.cfg.Scale), n)
	if err != nil {
		return err
	}
	out, err := create(to, os.O_APPEND)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		err = cmp.Or(err, readInto(out, files[name]))
	}
	return errors.Join(err, out.Close())
}

func readInto(w io.Writer, path string) error {
	in, err := os.Open(path)
	if err != nil {
		return err
	}
	defer in.Close()
	_, err = io.Copy(w, in)
	return err
}

type byteCount int64

func (c *byteCount) Write(p []byte) (int, error) {
	*c += byteCount(len(p))
	return len(p), nil
}

func readNumber(path string) (int, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(text))
}

// run runs a program in a folder.
func (s *Shelf) run(ctx context.Context, t tool, dir string, env []string, args ...string) error {
	path, err := s.find(t)
	if err != nil {
		return err
	}
	cmd := exec.Command(path, args...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), env...)
	_, err = proc.Here().Succeed(ctx, cmd)
	return err
}
