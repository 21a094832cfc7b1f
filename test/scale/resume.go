//go:build linux

package main

import (
	"bufio"
	"encoding/gob"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// foldersFile spares the next run from replaying every night of every host, which takes minutes with large hosts.
const foldersFile = "folders.gob"

// savedFolder is what a folder's steps have made of it.
type savedFolder struct {
	Versions []uint16
	Contents []manifest.Content
	Nodes    [][]chunk.Name
	History  [][2]int64
}

func (f *folder) saved() (s savedFolder) {
	s.Versions = f.versions
	for _, b := range slices.Concat(f.levels...) {
		s.Contents, s.Nodes = append(s.Contents, b.Content), append(s.Nodes, b.nodes)
	}
	for _, c := range f.history {
		s.History = append(s.History, [2]int64{c.all, c.added})
	}
	return s
}

func (f *folder) resume(s savedFolder) {
	f.versions = s.Versions
	next := 0
	for _, level := range f.levels {
		for i := range level {
			level[i] = branch{Content: s.Contents[next], nodes: s.Nodes[next]}
			next++
		}
	}
	for _, c := range s.History {
		f.history = append(f.history, census{all: c[0], added: c[1]})
	}
}

// saveFolders must not run beside a backup, or after one that failed.
func (m *mesh) saveFolders() error {
	name := filepath.Join(m.kit, foldersFile)
	file, err := os.Create(name + ".new")
	if err != nil {
		return err
	}
	buffer := bufio.NewWriter(file)
	encoder := gob.NewEncoder(buffer)
	for _, h := range slices.Concat(m.hosts[:]...) {
		err = errors.Join(err, encoder.Encode([2]savedFolder{h.folders[0].saved(), h.folders[1].saved()}))
	}
	if err := errors.Join(err, buffer.Flush(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), name)
}

func (m *mesh) resumeFolders() error {
	file, err := os.Open(filepath.Join(m.kit, foldersFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	decoder := gob.NewDecoder(bufio.NewReader(file))
	for _, h := range slices.Concat(m.hosts[:]...) {
		var saved [2]savedFolder
		if err := decoder.Decode(&saved); err != nil {
			return err
		}
		h.folders = m.folders(h.number)
		for i, f := range h.folders {
			f.resume(saved[i])
		}
	}
	return nil
}
