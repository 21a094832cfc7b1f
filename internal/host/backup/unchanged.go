package backup

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// looseStamp marks a file that counts as unchanged only while change times are ignored.
const looseStamp = 1

// stamp digests all that must be unchanged for a file to keep its old entry e.
// The attributes and flags are in it because they come from the base, unread,
// and the base may be older than the cache.
func (p *pass) stamp(at *target, e *manifest.Entry) uint64 {
	sum := at.info.Version() ^ uint64(e.Flags)<<16
	if !p.TrustTimes {
		sum ^= p.fileSystems.Edition(at.dir, at.name, &at.info)
	}
	if p.Central && at.info.Size <= config.MaxStoredBytes {
		sum ^= checkedStamp
	}
	for _, x := range e.Xattrs {
		sum ^= xxhash.Sum64String(x.Name + "\x00" + x.Value)
	}
	return max(looseStamp+1, sum)
}

func (p *pass) ignoresChangeTime() bool { return p.IgnoreChangeTime || p.IgnoreInode }

// stampAfterReading returns the stamp of a file that has not changed since it was opened,
// or zero if an edit just then might have left no trace.
func (p *pass) stampAfterReading(at *target, opened time.Time) uint64 {
	switch modified := (scan.Info{ChangeTime: at.info.ModTime}); {
	case at.info.Settled(opened):
		return p.stamp(at, &at.out.Entry)
	case p.ignoresChangeTime() && modified.Settled(opened):
		return looseStamp
	}
	return 0
}

// reuse gives a file the content that the base has under its name, if the
// cache vouches that the file had just that content and has not changed since.
func (t *task) reuse(at *target) bool {
	was, item := t.stretch.was[at.index], t.stretch.item[at.index]
	if t.reread || was == nil || item == nil || item.Stamp == 0 || was.Type != manifest.File ||
		!was.Equal(item.Content) || was.Flags&scan.StatFlags != at.info.Flags {
		return false
	}
	if isLightened(was) { // The stamp tells whether the file still has those.
		whole := *was
		var err error
		if whole.Xattrs, err = at.dir.XattrsOf(at.name); err != nil {
			return false
		}
		was = &whole
	}
	attrs := was.Xattrs
	if item.Stamp != t.stamp(at, was) {
		if !t.ignoresChangeTime() || !t.IgnoreInode && item.ID != at.info.ID() ||
			was.ModTime != at.info.ModTime || was.Size != uint64(at.info.Size) {
			return false
		}
		// Only the change time would have told of new attributes.
		var err error
		if attrs, err = at.dir.XattrsOf(at.name); err != nil || at.follow {
			return false
		}
	}
	t.describe(at)
	at.out.Content, at.out.Xattrs, at.out.Flags, at.out.stamp = was.Content, attrs, was.Flags, item.Stamp
	at.out.id = item.ID // the inode that was read
	t.unchanged++
	return true
}
