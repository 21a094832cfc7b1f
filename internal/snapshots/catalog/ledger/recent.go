package ledger

import (
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// Every election leaves a closed log, and nearly none of those grows again. From format 6 on, table.Recent names the
// few logs that are in use, so that everyday work reads no others. See journal/aged-catalog.md.

// noteGrowth keeps s.Recent up to date, before a record is stored.
func noteGrowth(r kv.Reader, s *table.State, a *Accepted) {
	recent := &s.Recent
	if !recent.Kept() {
		if kv.Format(r) < 6 {
			return
		}
		recent.Since, recent.PassedOver = s.Arrived, passedOver(Heads(r), s.Arrived)
	}
	recent.PassedOver += a.Record.At.Seq - a.after.Seq - 1
	at := slices.Index(recent.Logs, a.Record.At.Log)
	if at >= 0 && s.Arrived%lingers != 0 {
		return
	}
	var kept []record.Log
	for i, log := range recent.Logs {
		head := HeadOf(r, log)
		if i == at {
			continue
		}
		if head.Closed && head.Arrival+lingers < s.Arrived || len(recent.Logs)-i >= maxRecent {
			recent.Since = max(recent.Since, head.Arrival)
		} else {
			kept = append(kept, log)
		}
	}
	kept = append(kept, a.Record.At.Log)
	recent.Logs = kept
}

// A closed log lingers in Recent.Logs for so many records, so that the links have followed its last ones. There are maxRecent at most.
const lingers, maxRecent = 64, 32

// Grown returns how much the site holds of the logs that have grown since a Version, and s may be ahead of the stored State.
func Grown(r kv.Reader, s *table.State, version uint64) record.Vector {
	grown := record.Vector{}
	for log, head := range grownSince(r, s, version) {
		grown[log] = head.Seq
	}
	return grown
}

// grownSince yields the heads of the logs that have grown since a Version.
func grownSince(r kv.Reader, s *table.State, version uint64) iter.Seq2[record.Log, Head] {
	heads := allHeads(r)
	// A command asks for whole vectors while the stored State is not yet up to date.
	if version > 0 && s.Recent.Kept() && version >= s.Recent.Since {
		heads = headsOf(r, slices.Values(s.Recent.Logs))
	}
	return func(yield func(record.Log, Head) bool) {
		for log, head := range heads {
			if head.Arrival > version && !yield(log, head) {
				return
			}
		}
	}
}

func headsOf(r kv.Reader, logs iter.Seq[record.Log]) iter.Seq2[record.Log, Head] {
	return func(yield func(record.Log, Head) bool) {
		for log := range logs {
			if !yield(log, HeadOf(r, log)) {
				return
			}
		}
	}
}

// Span notes that a complete checkpoint spans a vector.
func Span(tx kv.Tx, h *table.History, span record.Vector) {
	if h.Spanned == nil {
		h.Spanned = record.Vector{}
	}
	if h.Spanned.Merge(span); kv.Format(tx) < 6 {
		return
	}
	for log, seq := range h.Spanned {
		if !Spanned(tx, &table.History{}, record.Dot{Log: log, Seq: seq}) {
			kv.Store(tx, table.Spanned.Key().Log(log), seq)
		}
	}
	h.Spanned = nil
}

// Spanned reports whether a complete checkpoint spans a record.
func Spanned(r kv.Reader, h *table.History, at record.Dot) bool {
	seq, _ := kv.Load[uint64](r, table.Spanned.Key().Log(at.Log))
	return seq >= at.Seq || h.Spanned.Has(at)
}
