package workload

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

// A tree is projects of real files, in which people edit, add, delete and rename.
type tree struct {
	dir      string
	files    int     // on the first night
	churn    float64 // the share of files that is edited each night; as many are added
	corpus   *corpus
	rng      *rand.Rand
	projects []*project
}

type project struct {
	dir   string
	files []string // relative to dir
}

func (t *tree) plan(n night) (tasks []task) {
	for i, p := range t.projects {
		if t.churn > 0 && t.rng.IntN(4) == 0 { // work is concentrated in a few projects
			tasks = append(tasks, func(_ context.Context, e *editor) error { return t.work(e, p, n) })
		} else if t.rng.Float64() < t.churn {
			from := p.dir
			p.dir = filepath.Join(t.dir, fmt.Sprint("archive-", n), fmt.Sprint("project-", i))
			tasks = append(tasks, func(context.Context, *editor) error { return move(from, p.dir) })
		}
	}
	var arrivals []sample
	if n == 0 {
		arrivals = t.corpus.fromStock(t.files)
	} else {
		arrivals = t.corpus.fromReserve(about(t.rng, t.churn*float64(t.files)))
	}
	for samples := range slices.Chunk(arrivals, runLength) {
		p := &project{dir: filepath.Join(t.dir, fmt.Sprint("project-", len(t.projects)))}
		t.projects = append(t.projects, p)
		tasks = append(tasks, func(_ context.Context, e *editor) (err error) {
			p.files, err = t.corpus.install(e, p.dir, samples)
			return err
		})
	}
	return tasks
}

// install copies samples into a folder and returns their names there.
func (c *corpus) install(e *editor, dir string, samples []sample) (names []string, err error) {
	for _, s := range samples {
		if slices.Contains(names, s.name) {
			continue // two roots have a file of this name
		}
		content, err := c.content(s, e.rng)
		if err != nil {
			return nil, err
		}
		if err := e.writeBytes(filepath.Join(dir, s.name), "", content); err != nil {
			return nil, err
		}
		names = append(names, s.name)
	}
	return names, nil
}

// work is a day's work in one project.
func (t *tree) work(e *editor, p *project, n night) (err error) {
	chance := 4 * t.churn
	var remaining []string
	for _, name := range p.files {
		path := filepath.Join(p.dir, name)
		switch draw := e.rng.Float64() / chance; {
		case draw < 1:
			err = t.edit(e, path, path)
		case draw < 1.3:
			name = renamed(name, n)
			err = move(path, filepath.Join(p.dir, name))
		case draw < 1.4:
			name = renamed(name, n)
			err = t.edit(e, path, filepath.Join(p.dir, name))
		case draw < 1.6:
			name, err = "", os.Remove(path)
		}
		if err != nil {
			return err
		}
		if name != "" {
			remaining = append(remaining, name)
		}
	}
	p.files = remaining
	return nil
}

func renamed(name string, n night) string {
	return filepath.Join(filepath.Dir(name), fmt.Sprintf("v%d_%s", n, filepath.Base(name)))
}

// edit rewrites a few passages of a text. Any other file is replaced, as its program would do.
func (t *tree) edit(e *editor, from, to string) error {
	content, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	old, err := e.retire(from)
	if err != nil {
		return err
	}
	if !isText(content) {
		return e.writeBytes(to, old, t.corpus.appendLines(nil, len(content), e.rng))
	}
	lines := bytes.SplitAfter(content, []byte("\n"))
	for range 1 + skewed(e.rng, 8) {
		at := e.rng.IntN(len(lines))
		passage := t.corpus.appendLines(nil, 20+skewed(e.rng, 1200), e.rng)
		lines = slices.Replace(lines, at, min(len(lines), at+skewed(e.rng, 12)), passage)
	}
	return e.writeBytes(to, old, bytes.ToValidUTF8(bytes.Join(lines, nil), nil))
}

// An inbox is a folder in which each night's real files replace the last night's.
type inbox struct {
	dir    string
	bytes  int
	corpus *corpus
}

func (in *inbox) plan(n night) []task {
	take := in.corpus.fromReserve
	if n == 0 {
		take = in.corpus.fromStock
	}
	var samples []sample
	for size := 0; size < in.bytes; size += samples[len(samples)-1].size {
		samples = append(samples, take(1)...)
	}
	return []task{func(_ context.Context, e *editor) error {
		if err := os.RemoveAll(in.dir); err != nil {
			return err
		}
		_, err := in.corpus.install(e, in.dir, samples)
		return err
	}}
}
