package tree

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// restic prunes by what it has listed under its lock. If a merge then brings in a backup that was made without sight of
// that lock, the prune deletes that backup's data. Its deletes come after the merge, so they clash with nothing.

// concernsRestic returns the repository if a version is a lock or a snapshot of restic, or hides one.
func concernsRestic(v *version) (repository string, isLock, is bool) {
	if repository, isLock = bucket.ResticLock(v.key, int64(v.content.Size)); isLock {
		return repository, true, true
	}
	repository, is = bucket.ResticSnapshot(v.key)
	return repository, false, is
}

// noteBrokenLock finds the clash in which one side has a lock that the other has not seen, and gets a lock or a snapshot of that repository from it.
func (m *merger) noteBrokenLock(ctx context.Context, ours, theirs manifest.Entry) error {
	type news struct{ locks, any [2]bool }
	repositories, last := map[string]news{}, [2]string{}
	return m.compare(ctx, ours, theirs, func(p pair) error {
		repository, isLock, is := concernsRestic(p.either())
		for side, v := range p {
			if !is || !shown(v) || v.key == last[side] {
				continue
			}
			if last[side] = v.key; !v.DeleteMarker && p[1-side] == nil && m.isNews(side, v) {
				n := repositories[repository]
				n.locks[side], n.any[side] = n.locks[side] || isLock, true
				repositories[repository], m.clash = n, m.clash || n.locks[0] && n.any[1] || n.locks[1] && n.any[0]
			}
		}
		return nil
	})
}
