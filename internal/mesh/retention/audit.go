package retention

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/events"
)

// perEntry is how many snapshots one entry of the audit log names. With the longest names, it still fits a record.
const perEntry = 50

// watchExpiries returns a function that enters in the audit log what a Thinning has expired since.
func watchExpiries(c *catalog.Catalog, tx kv.Tx, t *catalog.Thinning) func() error {
	if t.Date == 0 {
		return func() error { return nil }
	}
	ids := slices.Clone(t.Ended)
	for _, d := range t.Displaced {
		ids = append(ids, d.ID)
	}
	ids = slices.DeleteFunc(ids, func(id record.ID) bool {
		e, _ := c.Snapshots.Lookup(tx, id)
		return e.Expired()
	})
	return func() error {
		byAction := map[bool][]string{}
		for _, id := range ids {
			if e, known := c.Snapshots.Lookup(tx, id); known && e.Expired() {
				byAction[e.Aged] = append(byAction[e.Aged], fmt.Sprintf("%s of %s/%s", id, e.Snapshot.Host, e.Snapshot.Dataset))
			}
		}
		for i, action := range []string{"policy/expire", "policy/end"} {
			for names := range slices.Chunk(byAction[i == 1], perEntry) {
				entry := api.AuditEntry{Time: time.Unix(t.Date, 0).UTC(), Who: "policy", Action: action, Detail: strings.Join(names, ", ")}
				if err := events.Note(c.Log, tx, string(api.PoliciesLog), kv.Encode(entry)); err != nil {
					return err
				}
			}
		}
		return nil
	}
}
