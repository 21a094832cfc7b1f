package catalog

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// update is one change to the tables, from begin to finish.
type update struct {
	*rules
	log *Log
	table.State
	tx kv.Tx
	// acknowledge is set when the other sites need a Seen record from this one.
	acknowledge bool
	// elected is set when they need one only because another site has a new leader. A SeenMore will do.
	elected bool
	// restate holds the snapshots of which this site must say again whether it lists them.
	restate []record.ID
	// revived holds those whose verdicts it must repeat.
	revived []record.ID
	// newcomers holds the snapshots whose commits have arrived from other logs.
	newcomers []newcomer
	// coversChanged is set when a lock's cover may have become due, or a term may have become needless.
	coversChanged bool
	// freed holds the snapshots for OnLetGo.
	freed []*record.Snapshot
	// agreed caches what the sites have acknowledged. Records that change that clear it.
	agreed *members.Agreement
	// policies caches those. Whatever changes a setting clears it.
	policies *policies
	// shares caches what the placement rules say. notePlacement clears it.
	shares *shares
}

func (lg *Log) begin(tx kv.Tx) *update {
	return &update{rules: lg.rules, log: lg, State: table.LoadState(tx), tx: tx}
}

// finish appends the records that the change has made necessary, and stores the counters.
func (u *update) finish() {
	u.lockNewcomers()
	if u.coversChanged {
		u.settleCovers()
	}
	u.restateListings()
	u.restateVerdicts()
	if rebuild.NoteReplay(u.tx) {
		u.acknowledge = u.acknowledge || kv.Format(u.tx) >= 6 // It has put off acknowledging the logs of the history.
		u.reconsider()
		u.giveOwedLocks()
	}
	if !u.Synced && !ledger.Superseded(u.tx) && u.agreement().Admits(u.Site, u.Log, nil) {
		u.Synced, u.acknowledge = true, true
	}
	u.noteSync()
	if u.acknowledge {
		u.appendSeen()
	} else if u.elected {
		u.appendSeenMore(u.Log)
	}
	u.admit()
	if len(u.History.Spanned) > 0 && kv.Format(u.tx) >= 6 {
		ledger.Span(u.tx, &u.History, nil) // It moves what an earlier release kept in this row.
	}
	u.State.Store(u.tx)
	if len(u.freed) > 0 && kv.Format(u.tx) >= 5 && !rebuild.IsReplaying(u.tx) && u.Mesh.MaySpeak(u.tx) == nil {
		for _, s := range u.freed {
			u.log.letGo(u.tx, s)
		}
	}
}
