package workload

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

// documents is folders with files of one format. Files arrive and are edited, and folders are renamed.
type documents struct {
	dir            string
	format         format
	first, nightly int // bytes that are written on the first night, and on each later one
	// steady has each new file push out the oldest of its folder, so that the size stays the same.
	steady  bool
	corpus  *corpus
	rng     *rand.Rand
	folders [8]documentFolder
	made    int // files so far
	owed    int // bytes that are due and not yet written; negative after a file that was larger than that
}

type documentFolder struct {
	dir   string
	files []document // the oldest first
}

type document struct {
	name          string
	seed          uint64
	size, version int
}

// nightsPerRename is how long a folder keeps its name, on average.
const nightsPerRename = 100

// plan returns a task for each folder that changes.
func (d *documents) plan(n night) (tasks []task) {
	var steps [len(d.folders)][]task
	for i := range d.folders {
		f := &d.folders[i]
		from, to := f.dir, filepath.Join(d.dir, fmt.Sprintf("customer-%d-%s", i, n.date().Format("2006-01-02")))
		if n == 0 {
			f.dir = to
		} else if len(f.files) > 0 && d.rng.IntN(nightsPerRename) == 0 {
			f.dir, steps[i] = to, []task{func(context.Context, *editor) error { return move(from, to) }}
		}
	}
	if n == 0 {
		d.owed = d.first
	} else {
		d.owed += d.nightly
	}
	for d.owed > 0 {
		i := d.rng.IntN(len(d.folders))
		if f := &d.folders[i]; n > 0 && len(steps[i]) < len(f.files) && d.rng.Float64() < d.format.edited {
			steps[i] = append(steps[i], d.edit(f))
		} else {
			steps[i] = append(steps[i], d.add(f, d.steady && n > 0 && len(steps[i]) < len(f.files)))
		}
	}
	for _, s := range steps {
		if len(s) > 0 {
			tasks = append(tasks, inOrder(s))
		}
	}
	return tasks
}

// edit saves a new version of the file that has waited longest.
func (d *documents) edit(f *documentFolder) task {
	file := f.files[0]
	file.version++
	f.files, d.owed = append(f.files[1:], file), d.owed-file.size
	path := filepath.Join(f.dir, file.name)
	return func(_ context.Context, e *editor) error {
		old, err := e.retire(path)
		if err != nil {
			return err
		}
		return d.write(e, path, old, file)
	}
}

func (d *documents) add(f *documentFolder, pushOut bool) task {
	// Files are smaller on a small host, so that most nights bring it some.
	mean := max(4*kb, min(d.format.meanSize, d.nightly))
	file := document{name: fmt.Sprintf(d.format.pattern, d.made), seed: d.rng.Uint64(), size: mean/4 + skewed(d.rng, 3*mean)}
	f.files, d.made, d.owed = append(f.files, file), d.made+1, d.owed-file.size
	dir, oldest := f.dir, f.files[0]
	if pushOut {
		f.files = slices.Delete(f.files, 0, 1)
	}
	return func(_ context.Context, e *editor) error {
		if pushOut {
			if err := os.Remove(filepath.Join(dir, oldest.name)); err != nil {
				return err
			}
		}
		return d.write(e, filepath.Join(dir, file.name), "", file)
	}
}

func (d *documents) write(e *editor, path, old string, file document) error {
	return e.write(path, old, func(w *bufio.Writer) error { return d.format.write(w, file, d.corpus) })
}

func inOrder(steps []task) task {
	return func(ctx context.Context, e *editor) error {
		for _, step := range steps {
			if err := step(ctx, e); err != nil {
				return err
			}
		}
		return nil
	}
}
