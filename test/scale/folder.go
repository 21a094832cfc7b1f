//go:build linux

package main

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/upload"
)

const (
	// A file stands for 16 MiB, and an edit replaces a run, which stands for 1 MiB.
	runChunks, fileRuns = 16, 16
	fileChunks          = runChunks * fileRuns
	dirEntries          = 32
	// Of the changes, rewriteShare replace a whole file, which is four fifths of the new chunks.
	rewriteShare = 0.2
	// hotShare of the changes fall on the first tenth of the files.
	hotShare = 0.6
	// mostFolders is what content has room for.
	mostFolders = 1 << 20
)

// sink takes a backup's new chunks. An upload.Uploader is one.
type sink interface {
	AddData([]upload.Piece)
	AddNode(upload.Piece)
}

type discard struct{}

func (discard) AddData([]upload.Piece) {}
func (discard) AddNode(upload.Piece)   {}

// folder is a tree of files that exist only as numbers. Its id and its step decide all of its content.
type folder struct {
	id int
	// change is the mean number of runs that a step replaces.
	change float64
	past
	// versions has, for each run, the step that last replaced it.
	versions []uint16
	// levels has the files, then the directories above them, up to the top one.
	levels [][]branch
	// history has an element for each step that has been built.
	history []census
}

// branch is a file or a directory, and the manifest nodes that are its own.
type branch struct {
	manifest.Content
	nodes []chunk.Name
}

// census counts chunks, manifest nodes included: all of one step's, and those that the step before lacked.
type census struct{ all, added int64 }

func newFolder(id int, chunks, change float64, p past) *folder {
	files := max(int(chunks/fileChunks+0.5), 1)
	f := &folder{id: id, change: change / runChunks, past: p, versions: make([]uint16, files*fileRuns), levels: [][]branch{make([]branch, files)}}
	for count := files; len(f.levels) == 1 || count > 1; {
		count = (count + dirEntries - 1) / dirEntries
		f.levels = append(f.levels, make([]branch, count))
	}
	return f
}

func (f *folder) files() int { return len(f.levels[0]) }

// content returns a chunk that no other folder, version or place has. The multiplier is odd, so distinct numbers stay distinct.
func (f *folder) content(place int) []byte {
	number := uint64(f.id)<<44 | uint64(f.versions[place/runChunks])<<28 | uint64(place)
	return binary.BigEndian.AppendUint64(nil, (number+1)*0x9e3779b97f4a7c15)
}

// mutate makes a step's changes, and returns the files that they touch, in order.
func (f *folder) mutate(step int) []int {
	touched := map[int]bool{}
	if step == 0 {
		for file := range f.files() {
			touched[file] = true
		}
		return slices.Sorted(maps.Keys(touched))
	}
	random := rand.New(rand.NewPCG(uint64(f.id), uint64(step)))
	if f.Still.has(step) {
		return nil
	}
	for left := min(int(f.change+random.Float64()), int(float64(len(f.versions))*cmp.Or(f.Turnover, 0.25))); left > 0; {
		file, first, end := random.IntN(f.files()), 0, fileRuns
		if random.Float64() < hotShare {
			file /= 10
		}
		if random.Float64() >= rewriteShare {
			first = random.IntN(fileRuns)
			end = first + 1
		}
		for run := file*fileRuns + first; run < file*fileRuns+end && left > 0; run++ {
			if f.versions[run] != uint16(step) {
				f.versions[run], touched[file] = uint16(step), true
				left--
			}
		}
	}
	for run := 0; step == 1 && run < len(f.versions); run++ {
		if random.Float64() < f.Wear {
			f.versions[run], touched[run/fileRuns] = 1, true
		}
	}
	return slices.Sorted(maps.Keys(touched))
}

// advance takes the next step, gives its new chunks to a sink, and returns the top directory.
func (f *folder) advance(to sink) (manifest.Content, error) {
	step := len(f.history)
	count := census{all: int64(f.files() * fileChunks)}
	if step > 0 {
		count.all = f.history[step-1].all
	}
	touched := f.mutate(step)
	for level, branches := range f.levels {
		for i, index := range touched {
			old, made := branches[index], branch{}
			emit := func(n manifest.Node) error {
				if made.nodes = append(made.nodes, n.Name); !slices.Contains(old.nodes, n.Name) {
					to.AddNode(upload.Piece{Chunk: n.Chunk})
					count.added++
				}
				return nil
			}
			var fresh []upload.Piece
			var err error
			if level == 0 {
				made.Content, fresh, err = f.buildFile(index, step, emit)
			} else {
				made.Tree, err = f.buildDir(level, index, emit)
			}
			if err != nil {
				return manifest.Content{}, err
			}
			to.AddData(fresh)
			count.added += int64(len(fresh))
			count.all += int64(len(made.nodes) - len(old.nodes))
			branches[index], touched[i] = made, index/dirEntries
		}
		touched = slices.Compact(touched)
	}
	f.history = append(f.history, count)
	return f.levels[len(f.levels)-1][0].Content, nil
}

func (f *folder) buildFile(index, step int, emit manifest.Emit) (content manifest.Content, fresh []upload.Piece, err error) {
	builder := manifest.NewFileBuilder(nil, emit)
	for place := index * fileChunks; place < (index+1)*fileChunks; place++ {
		c := chunk.New(f.content(place))
		cut := uint32(uint64(f.id<<28+place+1)*0x9e3779b97f4a7c15>>32) | 1 // An edit leaves the cuts where they were.
		if err := builder.Add(manifest.Extent{Name: c.Name, Size: uint64(len(c.Data)), Cut: cut}); err != nil {
			return content, nil, err
		}
		if int(f.versions[place/runChunks]) == step {
			fresh = append(fresh, upload.Piece{Chunk: c})
		}
	}
	content, err = builder.Finish()
	return content, fresh, err
}

func (f *folder) buildDir(level, index int, emit manifest.Emit) (chunk.Name, error) {
	builder, below := manifest.NewDirBuilder(nil, emit), f.levels[level-1]
	for i := index * dirEntries; i < min(len(below), (index+1)*dirEntries); i++ {
		entry := &manifest.Entry{Name: fmt.Sprintf("%09d", i), Type: manifest.Dir, Mode: 0o755, Content: below[i].Content}
		if level == 1 {
			entry.Type = manifest.File
		}
		if err := builder.Add(entry); err != nil {
			return chunk.Name{}, err
		}
	}
	return builder.Finish()
}

// live counts the distinct chunks of the steps from first to last.
func (f *folder) live(first, last int) int64 {
	chunks := f.history[first].all
	for _, step := range f.history[first+1 : last+1] {
		chunks += step.added
	}
	return chunks
}
