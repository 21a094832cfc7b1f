package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

const (
	// Every patchPeriod nights from firstPatchNight on, packages with patchedShare of the bytes get a new release.
	firstPatchNight, patchPeriod = 2, 10
	patchedShare                 = 0.02
)

// A distribution is the packages that many hosts install. It keeps one copy of each release, outside all hosts.
type distribution struct {
	dir      string
	corpus   *corpus
	rng      *rand.Rand
	bytes    int
	releases []*release // the newest of each package
}

type release struct {
	dir   string
	bytes int
	// build writes the files when the first host asks for them, and returns their names.
	build func() ([]string, error)
	// installed is the first night on which a host had it, or -1.
	installed night
}

// newDistribution has a fifth of its bytes in small real files. The rest is in large
// files, like programs and container layers, of which half are compressed already.
func newDistribution(dir string, bytes int, c *corpus, rng *rand.Rand) *distribution {
	d := &distribution{dir: dir, corpus: c, rng: rng}
	for d.bytes < bytes/5 {
		samples := d.take(min(bytes/300, mb))
		d.add(sizeOf(samples), func(e *editor, dir string) ([]string, error) { return c.install(e, dir, samples) })
	}
	for d.bytes < bytes {
		samples := d.take(about(rng, float64(min(bytes/200, 32*mb))))
		d.add(2*sizeOf(samples), func(e *editor, dir string) ([]string, error) { return d.writeLarge(e, dir, samples) })
	}
	return d
}

func (d *distribution) take(bytes int) (samples []sample) {
	for size := 0; size <= bytes; size += samples[len(samples)-1].size {
		samples = append(samples, d.corpus.fromStock(1)...)
	}
	return samples
}

func sizeOf(samples []sample) (bytes int) {
	for _, s := range samples {
		bytes += s.size
	}
	return bytes
}

func (d *distribution) writeLarge(e *editor, dir string, samples []sample) ([]string, error) {
	var joined []byte
	for _, s := range samples {
		content, err := d.corpus.content(s, e.rng)
		if err != nil {
			return nil, err
		}
		joined = append(joined, content...)
	}
	names := []string{"resources.pak", "layer.zst"}
	if err := e.writeBytes(filepath.Join(dir, names[0]), "", joined); err != nil {
		return nil, err
	}
	_, _ = newNoise(e.rng).Read(joined) // never fails
	return names, e.writeBytes(filepath.Join(dir, names[1]), "", joined)
}

func (d *distribution) add(bytes int, write func(e *editor, dir string) ([]string, error)) {
	d.releases, d.bytes = append(d.releases, d.newRelease(bytes, write)), d.bytes+bytes
}

func (d *distribution) newRelease(bytes int, write func(e *editor, dir string) ([]string, error)) *release {
	seed := d.rng.Uint64()
	r := &release{dir: filepath.Join(d.dir, fmt.Sprintf("%x", seed)), bytes: bytes, installed: -1}
	r.build = sync.OnceValues(func() ([]string, error) { return write(&editor{rng: rand.New(rand.NewPCG(seed, 0))}, r.dir) })
	return r
}

func (d *distribution) plan(n night) []task {
	if n%patchPeriod != firstPatchNight {
		return nil
	}
	left := patchedShare * float64(d.bytes)
	for _, i := range d.rng.Perm(len(d.releases)) {
		if old := d.releases[i]; left > 0 {
			d.releases[i], left = d.newRelease(old.bytes, old.writePatched), left-float64(old.bytes)
		}
	}
	return nil
}

// isPatched says which of a package's files differ from one release to the next.
func isPatched(index int) bool { return index%4 < 2 }

// writePatched writes the next release. As in a program that is linked again, a
// patched file has some new bytes, and small differences all over the rest.
func (r *release) writePatched(e *editor, dir string) ([]string, error) {
	names, err := r.build()
	if err != nil {
		return nil, err
	}
	for i, name := range names {
		content, err := os.ReadFile(filepath.Join(r.dir, name))
		if err != nil {
			return nil, err
		}
		if isPatched(i) {
			added := make([]byte, 1+len(content)/100)
			if filepath.Ext(name) == ".zst" { // Compression spreads a change over the whole file.
				added, content = make([]byte, len(content)), nil
			}
			_, _ = newNoise(e.rng).Read(added) // never fails
			for range len(content) / (2 * kb) {
				content[e.rng.IntN(len(content))]++
			}
			content = slices.Insert(content, e.rng.IntN(1+len(content)), added...)
		}
		if err := e.writeBytes(filepath.Join(dir, name), "", content); err != nil {
			return nil, err
		}
	}
	return names, nil
}

// An installation is the packages of one host, which takes new releases some nights after they appear.
type installation struct {
	dir          string
	distribution *distribution
	delay        night
	releases     []*release // by package; nil for one that the host does without
}

// install gives a host nine in ten of the packages.
func (d *distribution) install(dir string, delay night) *installation {
	in := &installation{dir, d, delay, slices.Clone(d.releases)}
	for i := range in.releases {
		if d.rng.IntN(10) == 0 {
			in.releases[i] = nil
		}
	}
	return in
}

func (in *installation) plan(n night) (tasks []task) {
	if n > 0 && n%patchPeriod != firstPatchNight+in.delay {
		return nil
	}
	for i, r := range in.distribution.releases {
		if in.releases[i] == nil || n > 0 && in.releases[i] == r {
			continue
		}
		if in.releases[i] = r; r.installed < 0 {
			r.installed = n
		}
		dir, isNew := filepath.Join(in.dir, fmt.Sprint("package-", i)), r.installed == n
		tasks = append(tasks, func(_ context.Context, e *editor) error { return r.unpack(e, dir, n > 0, isNew) })
	}
	return tasks
}

// unpack replaces every file, changed or not, as a package manager does. Content counts as a change only while it is new to the fleet.
func (r *release) unpack(e *editor, dir string, upgrade, isNew bool) error {
	names, err := r.build()
	if err != nil {
		return err
	}
	for i, name := range names {
		path, old := filepath.Join(dir, name), ""
		if upgrade {
			if old, err = e.retire(path); err != nil {
				return err
			}
		}
		if isNew && (!upgrade || isPatched(i)) {
			e.changed(path, old)
		}
		if err := copyFile(filepath.Join(r.dir, name), path); err != nil {
			return err
		}
	}
	return nil
}
