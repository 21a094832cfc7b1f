package seed

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/inherit"
)

var numberedFile = regexp.MustCompile(`^(\d{6,9})\.(packs|trailers|manifests|snapshots|snapshots-copy)$`)

var errNoLabel = fmt.Errorf("it has lost both %s and %s, and can't be opened without one of them", labelFile, labelCopy)

// LooksWritten reports whether a folder has a label, a volume or a list, as archives and seed disks do.
func LooksWritten(dir string) bool {
	files, _ := os.ReadDir(dir) // Whatever is done with it next meets the error again.
	return slices.ContainsFunc(files, func(f fs.DirEntry) bool {
		return f.Name() == labelFile || f.Name() == labelCopy || numberedFile.MatchString(f.Name())
	})
}

// newWriter returns the writer of a folder, whose label is zero if the folder is new. It overwrites what the label does not
// count. So it refuses a folder with more of that than a stopped export leaves, which is the next volume or the next list.
func newWriter(dir string) (*writer, error) {
	// A killed export may have left its folder or its last label unsynced. It syncs each file before a label counts that.
	if err := inherit.Tree(vfs.Default, dir, func(string) bool { return true }); err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	l, err := readLabel(dir)
	unlabelled := errors.Is(err, fs.ErrNotExist)
	if err != nil && !unlabelled {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	var volumes, lists []string
	beyond := false
	for _, f := range files {
		parts := numberedFile.FindStringSubmatch(f.Name())
		if parts == nil {
			continue
		} else if unlabelled {
			return nil, fmt.Errorf("%s: %w", dir, errNoLabel)
		}
		uncounted, next := &volumes, len(l.Volumes)
		if strings.HasPrefix(parts[2], "snapshots") {
			uncounted, next = &lists, len(l.Lists)
		}
		if number, _ := strconv.Atoi(parts[1]); number >= next { // The pattern admits only numbers.
			*uncounted, beyond = append(*uncounted, f.Name()), beyond || number > next
		}
	}
	if beyond || len(volumes) > 0 && len(lists) > 0 {
		return nil, fmt.Errorf("%s: its %s does not count %.300s, and may be older than they are; put the newest label back, or name another folder; "+
			"if you know that stopped exports have left them, move them elsewhere",
			dir, labelFile, strings.Join(slices.Concat(volumes, lists), ", "))
	}
	return &writer{dir: dir, label: l}, nil
}
