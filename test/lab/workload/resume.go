package workload

import (
	"io/fs"
	"os"
	"slices"
)

// narrow drops the hosts that are on other machines. Their parts are still
// planned, so that every machine draws the same numbers.
func (w *Workload) narrow() {
	if w.cfg.Only == nil {
		return
	}
	all := w.Hosts
	w.Hosts = nil
	for i, h := range all {
		if w.cfg.Only(all, i) {
			w.Hosts = append(w.Hosts, h)
		}
	}
}

func (w *Workload) has(h Host) bool {
	return w.cfg.Only == nil || slices.ContainsFunc(w.Hosts, func(own Host) bool { return own.Name == h.Name })
}

// Resume takes over the files of the first nights from an earlier process with
// the same Config. It must come before Next.
func (w *Workload) Resume(nights int) error {
	for ; w.next < nights; w.next++ {
		for _, p := range w.parts {
			for range p.plan(night(w.next)) {
				w.rng.Uint64()
			}
		}
	}
	for _, p := range w.parts {
		if r, ok := p.part.(resumer); ok && nights > 0 && w.has(p.host) {
			if err := r.resume(nights); err != nil {
				return err
			}
		}
	}
	return nil
}

// A resumer is a part that remembers what its tasks did.
type resumer interface{ resume(nights int) error }

func (d *database) resume(nights int) error {
	d.rows = d.firstRows()
	for range nights - 1 {
		d.rows += d.newRows()
	}
	return nil
}

func (t *tree) resume(int) (err error) {
	for _, p := range t.projects {
		if p.files, err = filesIn(p.dir); err != nil {
			return err
		}
	}
	return nil
}

func (m *maildir) resume(int) error {
	names, err := filesIn(m.dir)
	for i, name := range names {
		batch := m.batches[i%len(m.batches)]
		*batch = append(*batch, name)
	}
	return err
}

func filesIn(dir string) (names []string, err error) {
	err = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			names = append(names, name)
		}
		return err
	})
	return names, err
}
