package catalog

import (
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// Prolong begins the trash period of some lives anew at this site, because the floor needs their snapshots.
func (tr *Trash) Prolong(tx kv.Tx, lives []record.Dot) {
	u := tr.log.begin(tx)
	for _, born := range lives {
		u.changeLife(born, func(_ *stored, l *life) {
			if !prolonged(tx, born) {
				kv.Store(tx, table.Prolonged.Key().Dot(born), l.Since)
			}
			l.Since = u.State.Elapsed
		})
	}
	u.finish()
}

func prolonged(r kv.Reader, born record.Dot) bool {
	_, is := r.Get(table.Prolonged.Key().Dot(born))
	return is
}

// Stay returns the snapshot of a life that is Due, and how long that life has been in this site's trash in all.
func (tr *Trash) Stay(r kv.Reader, born record.Dot) (Entry, time.Duration) {
	s := loadLife(r, born)
	since, was := kv.Load[uint64](r, table.Prolonged.Key().Dot(born))
	if !was {
		since = s.life(born).Since
	}
	return tr.viewer(r).entry(s), tr.Elapsed(r) - duration(since)
}
