package qemu

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// finder turns QEMU's name for a file into a path.
type finder func(name string) string

// from returns the finder for a working folder.
func from(dir string) finder {
	return func(name string) string {
		if filepath.IsAbs(name) {
			return name
		}
		return dir + "/" + name
	}
}

// locator returns the finder for a running QEMU, given its folder in /proc and its nodes.
func locator(process string, nodes map[string]*node) finder {
	open := map[string]string{}
	descriptors, _ := filepath.Glob(process + "/fd/*") // Without them, no file is seen to be open.
	for _, d := range descriptors {
		if path, err := os.Readlink(d); err == nil {
			open[path] = d
		}
	}
	dir := process + "/cwd"
	if folders := startingFolders(open, nodes); len(folders) == 1 {
		if now, _ := os.Readlink(dir); now == "/" { // -daemonize moves it there.
			dir = folders[0]
		}
	}
	return func(name string) string {
		if d, deleted := open[name+" (deleted)"]; deleted && !exists(name) { // as the overlay of -snapshot is
			return d
		}
		return from(dir)(name)
	}
}

// startingFolders returns those from which each relative name of a node's file leads to an open file that has no absolute one.
func startingFolders(open map[string]string, nodes map[string]*node) (folders []string) {
	var relative, absolute []string
	for _, n := range nodes {
		if filepath.IsAbs(n.File) {
			absolute = append(absolute, resolved(n.File))
		} else if n.Image.Format == "file" {
			relative = append(relative, n.File)
		}
	}
	for path := range open {
		for _, name := range relative {
			if dir, ok := strings.CutSuffix(path, "/"+filepath.Clean(name)); ok && !slices.Contains(folders, dir) {
				folders = append(folders, dir)
			}
		}
	}
	return slices.DeleteFunc(folders, func(dir string) bool {
		return slices.ContainsFunc(relative, func(name string) bool {
			path := resolved(from(dir)(name))
			return open[path] == "" || slices.Contains(absolute, path)
		})
	})
}

// resolved returns nothing for a path that leads nowhere.
func resolved(path string) string {
	path, _ = filepath.EvalSymlinks(path)
	return path
}
