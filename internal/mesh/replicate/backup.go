package replicate

import (
	"context"
	"maps"
	"slices"
	"time"

	"meshvault/internal/format/record"
	"meshvault/internal/mesh/schedule"
	"meshvault/internal/site/consensus"
)

const (
	// backupIdle is how long a backup that offers nothing more counts as running.
	backupIdle = 10 * time.Second
	// backupMemory is how long the leader remembers a backup that has not been listed.
	backupMemory = 12 * time.Hour
)

// backup is what this site has heard of a backup at another. The director's mutex guards it.
type backup struct {
	flow schedule.Flow
	jobs map[*job]struct{}
	// heard is when its last offer came. It is zero while a pull listens for the first.
	heard time.Time
	// since is where the site's log stood at the first.
	since consensus.Position
	// unpacker is the node that last stored one of its segments, and so has most of what the gate will read.
	unpacker uint64
	// offered, unless nil, tells the pull of its snapshot that another offer has come.
	offered context.CancelFunc
}

func (d *director) backup(key record.Key) *backup {
	if d.backups[key] == nil {
		d.backups[key] = &backup{flow: schedule.Flow{Yield: schedule.Exact()}, jobs: map[*job]struct{}{}}
	}
	return d.backups[key]
}

// wasHeard reports whether the backup has offered anything. It may be nil.
func (b *backup) wasHeard() bool { return b != nil && !b.heard.IsZero() }

// hearOf notes an offer of a backup.
func (d *director) hearOf(key record.Key) *backup {
	b := d.backup(key)
	if !b.wasHeard() {
		b.since = d.Group.Applied()
	}
	if b.heard = time.Now(); b.offered != nil {
		b.offered()
	}
	return b
}

// offers returns the unfinished jobs that the snapshot's backup has offered, and
// whether it has offered any. It has late called at the next offer: a commit can
// overtake its last offers, since they travel on other connections.
func (d *director) offers(p *pull, late context.CancelFunc) (jobs []*job, heard bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	b := d.backup(p.backup)
	b.offered = late
	return slices.Collect(maps.Keys(b.jobs)), b.wasHeard()
}
