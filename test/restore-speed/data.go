package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"go/build"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	// A large file is written in stretches, which are text and noise in turn if it is half text.
	stretch = 4_000_000
	// A night changes one in changeEvery of the small files, or of a large file's chunks.
	changeEvery, meanChunk = 333, 64 << 10
	meanFile, folderFiles  = 2000, 100
)

// loadText returns the sources of Go's standard library.
func loadText() (text []byte, err error) {
	root := build.Default.GOROOT
	if root == "" {
		root = "/usr/local/go"
	}
	sources := os.DirFS(filepath.Join(root, "src"))
	err = fs.WalkDir(sources, ".", func(path string, d fs.DirEntry, err error) error {
		if err != nil || !d.Type().IsRegular() || !strings.HasSuffix(path, ".go") {
			return err
		}
		content, err := fs.ReadFile(sources, path)
		text = append(text, content...)
		return err
	})
	return text, err
}

// maker makes content that never repeats for as long as a chunk.
type maker struct {
	*rand.Rand
	noise *rand.ChaCha8
	text  []byte
}

func newMaker(text []byte, seed ...any) maker {
	noise := rand.NewChaCha8(sha256.Sum256(fmt.Appendln(nil, seed...)))
	return maker{rand.New(noise), noise, text}
}

func (m maker) make(size int, asText bool) []byte {
	data := make([]byte, size)
	if !asText {
		_, _ = m.noise.Read(data) // It never fails.
		return data
	}
	copy(data, m.text[m.IntN(len(m.text)-size):])
	for at := 0; at < size; at += 4096 {
		copy(data[at:], fmt.Sprintln(m.Uint64()))
	}
	return data
}

// write makes a host's files on night 0, and changes them on any other.
func (b *bench) write(host string, night int, text []byte) error {
	size := b.size * 1e6
	if err := os.MkdirAll(b.path(host), 0o750); err != nil {
		return err
	}
	if b.kind == "small" {
		return inParallel(size/meanFile/folderFiles, func(i int) error {
			m, dir := newMaker(text, b.seed, host, night, i), filepath.Join(b.path(host), fmt.Sprintf("%03d/%02d", i/100, i%100))
			err := os.MkdirAll(dir, 0o750)
			for j := 0; j < folderFiles && err == nil; j++ {
				if night == 0 || m.IntN(changeEvery) == 0 {
					err = os.WriteFile(fmt.Sprintf("%s/f%07d.txt", dir, i*folderFiles+j), m.make(meanFile/10+m.IntN(meanFile*18/10), true), 0o600)
				}
			}
			return err
		})
	}
	f, err := os.OpenFile(filepath.Join(b.path(host), "large"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(inParallel(size/stretch, func(i int) (err error) {
		m := newMaker(text, b.seed, host, night, i)
		if night == 0 {
			_, err = f.WriteAt(m.make(stretch, b.kind == "half" && i%2 == 0), int64(i)*stretch)
		} else if m.IntN(changeEvery*meanChunk) < stretch {
			_, err = f.WriteAt(m.make(meanChunk/4, false), int64(i)*stretch+m.Int64N(stretch-meanChunk))
		}
		return err
	}), f.Close())
}

func inParallel(n int, do func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}

// compareAndRemove fails unless a host's restored files are its source's.
func (b *bench) compareAndRemove(host string) error {
	source, target := b.path(host), filepath.Join(b.target, host)
	want, err := listFiles(source)
	got, targetErr := listFiles(target)
	if err := errors.Join(err, targetErr); err != nil {
		return err
	} else if len(got) != len(want) {
		return fmt.Errorf("%s has %d files, and its source %d", target, len(got), len(want))
	}
	folders := slices.Collect(slices.Chunk(want, folderFiles))
	return errors.Join(inParallel(len(folders), func(i int) (err error) {
		for _, name := range folders[i] {
			restored := filepath.Join(target, name)
			err = errors.Join(err, compareFiles(filepath.Join(source, name), restored), os.Remove(restored))
		}
		return err
	}), os.RemoveAll(target))
}

func listFiles(root string) (files []string, err error) {
	err = fs.WalkDir(os.DirFS(root), ".", func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			files = append(files, path)
		}
		return err
	})
	return files, err
}

func compareFiles(paths ...string) error {
	sums := make([][]byte, len(paths))
	err := inParallel(len(paths), func(i int) error {
		f, err := os.Open(paths[i])
		if err != nil {
			return err
		}
		defer f.Close()
		h := sha256.New()
		_, err = io.Copy(h, f)
		sums[i] = h.Sum(nil)
		return err
	})
	if err == nil && !bytes.Equal(sums[0], sums[1]) {
		return fmt.Errorf("%s and %s differ", paths[0], paths[1])
	}
	return err
}
