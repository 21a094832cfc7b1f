package catalog

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// These name the rows that large entries are about to read: see kv.Ahead. A row that they miss only costs time.

// fewItems are not worth a goroutine.
const fewItems = 16

// readRecordsAhead is for records that are about to be received.
func readRecordsAhead(tx kv.Tx, steps []ledger.Step) {
	const fewBytes = 1 << 10
	var records []record.Signed
	size := 0
	for _, step := range steps {
		records, size = append(records, step.Record), size+len(step.Record)
	}
	if size < fewBytes {
		return
	}
	// One goroutine alone would be little quicker than the rules.
	for some := range slices.Chunk(records, (len(records)+1)/2) {
		kv.Ahead(tx, func(rows kv.Scout) {
			for _, signed := range some {
				if r, err := signed.Decode(); err == nil {
					fetchFor(rows, &r.Body)
				}
			}
		})
	}
}

func fetchFor(rows kv.Scout, b *record.Body) {
	if b.Commit != nil {
		if s, err := record.DecodeSnapshot(b.Commit); err == nil {
			id := s.ID()
			fetchRows(rows, table.Snapshots, id)
			fetchRows(rows, table.Snapshots, s.Parents...)
			fetchRows(rows, table.Verdicts, id)
			rows.Probe(laterRows(&s, id))
		}
	}
	fetchRows(rows, table.Snapshots, b.Listed...)
	for _, e := range b.Expire {
		if id, _ := fetchLife(rows, e.Life); !id.IsZero() {
			rows.Get(table.PolicyExpiries.Key().ID(id).Dot(e.Life))
			fetchRows(rows, table.Verdicts, id)
			fetchRows(rows, table.Snapshots, e.Successor)
		}
	}
	fetchLives(rows, b.Release)
}

// readLivesAhead is for lives that are about to change.
func readLivesAhead(r kv.Reader, lives []record.Dot) {
	if len(lives) >= fewItems {
		lives = slices.Clone(lives)
		kv.Ahead(r, func(rows kv.Scout) { fetchLives(rows, lives) })
	}
}

// fetchLives also reads what freeing a snapshot changes, if one more release may do that.
func fetchLives(rows kv.Scout, lives []record.Dot) {
	for _, born := range lives {
		id, value := fetchLife(rows, born)
		if value == nil {
			continue
		}
		if s := decodeStored(id, value); len(s.Lives[0].Releases)+1 >= len(s.Claims) {
			rows.Get(lifeKey(table.PolicyExpiries, s, born))
			rows.Get(costKey(s))
			fetchRows(rows, table.Verdicts, id)
			fetchRows(rows, table.Snapshots, slices.Concat(s.Up, s.Down)...)
		}
	}
}

// fetchLife returns the ID and the row of a life's snapshot.
func fetchLife(rows kv.Scout, born record.Dot) (id record.ID, value []byte) {
	if found, exists := rows.Get(table.LifeIndex.Key().Dot(born)); exists {
		id = record.ID(found)
		value, _ = rows.Get(table.Snapshots.Key().ID(id))
	}
	return id, value
}

func fetchRows(rows kv.Scout, t table.Table, ids ...record.ID) {
	for _, id := range ids {
		rows.Get(t.Key().ID(id))
	}
}
