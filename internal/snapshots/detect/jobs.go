package detect

import (
	"context"
	"path"
	"strings"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
)

// continues reports whether a new job has nearly all the sources of another, if only encrypted and renamed.
// One new name under a wildcard, such as that of a ransom note, is enough to make a new job.
func (t trees) continues(ctx context.Context, was, now *record.Snapshot) (bool, error) {
	old, err := t.sources(ctx, was)
	if err != nil {
		return false, err
	}
	current, err := t.sources(ctx, now)
	if err != nil {
		return false, err
	}
	endings, gone := map[manifest.Ending]bool{}, map[string]int{}
	for name := range old {
		if !current[name] {
			endings[manifest.EndingOf(name)] = true
			gone[path.Dir(name)]++
		}
	}
	shared, renamed := 0, 0
	for name := range current {
		switch dir := path.Dir(name); {
		case old[name]:
			shared++
		case gone[dir] == 0, endings[manifest.EndingOf(name)]: // A name with a date in it ends the same each night.
		case old[strings.TrimSuffix(name, path.Ext(name))], fitsEncrypted(was, now):
			gone[dir]--
			renamed++
		}
	}
	enough := max(1, nearlyAll*float64(len(old)))
	if float64(shared) >= enough || float64(shared+renamed) < enough {
		return float64(shared) >= enough, nil
	}
	d, err := t.measure(ctx, was, now)
	return err == nil && d.losses[inBytes].replaced && !d.losses[inBytes].legible, err
}

// fitsEncrypted reports whether now has the size that encryption would give was, with a key or a note for each file.
func fitsEncrypted(was, now *record.Snapshot) bool {
	return now.Bytes >= was.Bytes-was.Bytes/16 && now.Bytes <= was.Bytes+was.Bytes/16+now.Files*(4<<10)
}

// sources returns the paths that a backup named.
func (t trees) sources(ctx context.Context, s *record.Snapshot) (map[string]bool, error) {
	named := map[string]bool{}
	if len(s.Paths) == 1 && (s.Abridged() || s.MaybeAbridged()) {
		paths, err := manifest.Sources(ctx, t.nodes, s.Root, string(s.Paths[0]))
		for _, name := range paths {
			named[name] = true
		}
		return named, err
	}
	for _, name := range s.Paths {
		named[string(name)] = true
	}
	return named, nil
}
