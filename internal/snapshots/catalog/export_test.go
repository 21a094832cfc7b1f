package catalog

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// Rule is a precaution that a test can switch off.
type Rule = rule

// Rules names them all.
var Rules = map[string]Rule{
	"no revival after release": ruleNoRevivalAfterRelease,
	"sync first":               ruleSyncFirst,
	"vouch":                    ruleVouch,
	"inherit":                  ruleInherit,
	"acknowledge retirement":   ruleAcknowledgeRetirement,
	"successor":                ruleSuccessor,
	"pins":                     rulePins,
	"restate":                  ruleRestate,
}

// PlacementRules names those that only placement rules need.
var PlacementRules = map[string]Rule{
	"fresh answers":       ruleFreshAnswers,
	"asker's records":     ruleAskersRecords,
	"only keepers answer": ruleOnlyKeepersAnswer,
	"same rules":          ruleSameRules,
	"same life":           ruleSameLife,
	"enough":              ruleEnough,
	"drop unpinned":       ruleDropUnpinned,
	"a drop is no loss":   ruleDropIsNoLoss,
	"keep a lost copy":    ruleKeepLostCopy,
	"successor elsewhere": ruleSuccessorElsewhere,
	"parents elsewhere":   ruleParentsElsewhere,
}

// Shrink lowers the limits, so that a short run meets them, and drops a rule.
func (c *Catalog) Shrink(without Rule) {
	c.Log.limits, c.Log.without = limits{batch: 3, slack: 4, events: 5}, without
}

// Synced reports whether every member has acknowledged the site's log.
func Synced(r kv.Reader) bool { return table.LoadState(r).Synced }

// Freeing returns the snapshot that is freed by deleting a key, if any.
func Freeing(key []byte) (record.ID, bool) {
	if key[0] != 'c' || table.Table(key[1]) != table.Snapshots {
		return record.ID{}, false
	}
	return table.LastID(key), true
}

// Claim returns the record in which a site last said whether it lists a snapshot.
func Claim(r kv.Reader, site string, id record.ID) record.Dot {
	if s := load(r, id); s != nil {
		return s.claim(site).Stamp.At
	}
	return record.Dot{}
}

// Owner returns the snapshot that a life belongs to.
func Owner(r kv.Reader, life record.Dot) record.ID { return loadLife(r, life).id }

// Abandoned reports whether a checkpoint has put the snapshot in the trash.
func Abandoned(r kv.Reader, id record.ID) bool {
	s := load(r, id)
	return s != nil && slices.ContainsFunc(s.Lives, func(l life) bool { return l.Abandoned })
}

// Barred reports whether the site may not bind the others by any life of the snapshot.
func (rt *Retrials) Barred(r kv.Reader, id record.ID) bool {
	u, _ := rt.rescuer(r)
	s := load(r, id)
	return s != nil && !s.releasedBy(rt.Site) && !u.mayRevive(s)
}

// Audit recomputes the indexes, totals and ancestry from the snapshots alone,
// and compares them with what has been kept up step by step.
func (c *Catalog) Audit(r kv.Reader) error {
	all, want := map[record.ID]*stored{}, map[string]string{}
	counts, history := Counts{Records: int64(len(table.Take(table.Records.Key().All(r), -1)))}, table.LoadState(r).History
	for k, v := range table.Snapshots.Key().All(r) {
		s := decodeStored(table.LastID(k), v)
		all[s.id] = s
		for _, row := range s.indexes(c.Site) {
			want[string(row.Key)] = string(row.Value)
		}
		one := s.counts()
		counts.Visible, counts.Pending = counts.Visible+one.Visible, counts.Pending+one.Pending
		counts.Elsewhere += one.Elsewhere
		counts.Trashed, counts.PendingBytes = counts.Trashed+one.Trashed, counts.PendingBytes+one.PendingBytes
	}
	got := map[string]string{}
	for _, t := range []table.Table{table.DatasetIndex, table.HeadIndex, table.KeyIndex, table.PendingIndex, table.LifeIndex, table.TrashIndex, table.ReleasedIndex, table.DisplaceIndex} {
		for k, v := range t.Key().All(r) {
			got[string(k)] = string(v)
		}
	}
	switch {
	case !reflect.DeepEqual(got, want):
		return fmt.Errorf("the indexes have %d rows, and differ from the %d that they should have", len(got), len(want))
	case counts != c.Snapshots.Counts(r):
		return fmt.Errorf("the totals are %+v, and should be %+v", c.Snapshots.Counts(r), counts)
	case history.Lives != uint64(len(table.Take(table.LifeIndex.Key().All(r), -1))), history.Gone != uint64(len(table.Take(table.Gone.Key().All(r), -1))):
		return fmt.Errorf("the lives are miscounted: %+v", history)
	}
	for id, s := range all {
		for _, up := range s.Up {
			if all[up] == nil || !slices.Contains(all[up].Down, id) {
				return fmt.Errorf("the ancestor of %s does not link back", id.Short())
			}
		}
		if covered := slices.ContainsFunc(s.Down, func(down record.ID) bool { return all[down].carried() }); covered != s.Covered {
			return fmt.Errorf("%s has Covered = %v", id.Short(), s.Covered)
		}
	}
	return nil
}

// ExactTallies reports whether the tallies answer without a scan.
func (c *Catalog) ExactTallies(r kv.Reader) bool {
	_, pending := c.Tallies.tallies(r, false)
	_, trashed := c.Tallies.tallies(r, true)
	return pending && trashed
}

// Checkpointed reports whether the site has a complete checkpoint.
func Checkpointed(r kv.Reader) bool {
	return len(table.LoadState(r).History.Spanned) > 0 || !isEmpty(r, table.Spanned.Key())
}

// SetBatch changes how many lives one step deals with.
func (c *Catalog) SetBatch(lives int) { c.Log.limits.batch = lives }

// Trimming reports whether the site has yet to drop what its last checkpoint replaces.
func Trimming(r kv.Reader) bool { return table.LoadState(r).History.Trim != nil }

// LockRows counts the terms of locking policies and their covers.
func LockRows(r kv.Reader) int {
	return len(lockTerms(r)) + len(table.Take(table.Covers.Key().All(r), -1))
}
