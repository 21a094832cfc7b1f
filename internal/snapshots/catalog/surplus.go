package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// Surplus drops the copies that this site has of hosts that it does not keep. journal/placement.md has the race that each check prevents.
//
// The site asks each keeper whether it shows them, and then drops those for which all have said yes.
// The catalog's listings only say when to ask: their site may have been destroyed since.
type Surplus struct {
	*rules
	snapshots *Snapshots
	log       *Log

	pinned Pins
}

// Question asks a keeper which of some snapshots it keeps and shows.
type Question struct {
	// Have are the asker's records. The keeper answers only once it has them, and so the asker's rules.
	Have record.Vector
	IDs  []record.ID
}

// Handover is a batch of surplus copies, on its way from the questions to the drop.
type Handover struct {
	// Log and Epoch are the site's log and PlacementEpoch when it asked.
	Log   record.Log
	Epoch uint64
	// Copies have the keepers that have answered yes.
	Copies []SurplusCopy
	// Trash is the site's trash period, which a served disk gets before it is dropped.
	Trash time.Duration
}

// SurplusCopy is one snapshot of a Handover.
type SurplusCopy struct {
	ID record.ID
	// Life had not expired at the question. While that is so, no keeper can free the snapshot.
	Life    record.Dot
	ShownAt []string
}

// Of returns a dataset's surplus copies, newest first: all that the site shows or has lost of a host that it does not keep, but for
// the recent ones. A copy is recent if the site took the backup, is inside the fence, and the job has too few later snapshots.
func (sp *Surplus) Of(r kv.Reader, name DatasetName) (surplus []record.ID) {
	view := sp.viewer(r)
	if view.keeps(name.Host) {
		return nil
	}
	rows := table.Take(selection{name.Host, name.Dataset}.backwards(r, table.DatasetIndex), -1)
	for len(rows) > 0 && rows[len(rows)-1].Value[0] == rowElsewhere {
		rows = rows[:len(rows)-1]
	}
	share, later := view.allShares().of(name.Host), map[record.Job]int{}
	for _, row := range rows {
		s := load(r, table.LastID(row.Key))
		if s.expired() {
			continue
		}
		job := s.snapshot.Job()
		recent := s.Listed && later[job] < share.Recent && s.snapshot.Origin == sp.Site && share.Allows(sp.Site) && !name.OfBucket()
		if later[job]++; s.heldHere() && !recent {
			surplus = append(surplus, s.id)
		}
	}
	return surplus
}

// heldHere reports whether a snapshot of a host that the site does not keep is shown here, or was until the site lost it.
func (s *stored) heldHere() bool { return s.visible() || s.lacking() && !s.elsewhere() }

// mayHandOver refuses at a site whose rules may not be those of its records, or that does not speak for itself.
func (sp *Surplus) mayHandOver(r kv.Reader) error {
	if b := table.LoadRebuild(r); b != nil && b.Stage != table.Fetching {
		return rpc.Errorf(rpc.Rebuilding, "site %s has yet to get the catalogs of all members", sp.Site)
	}
	if self, known := members.Recorded(r, sp.Site); !known || self.Retired {
		return rpc.Errorf(rpc.Retired, "site %s is not a member of the mesh", sp.Site)
	}
	return sp.Mesh.MaySpeak(r)
}

// mayGo reports whether a snapshot is surplus, and the catalog shows no reason to keep it.
func (sp *Surplus) mayGo(view *viewer, s *stored) bool {
	if s == nil || !s.heldHere() || view.keeps(s.snapshot.Host) {
		return false
	}
	share := view.allShares().of(s.snapshot.Host)
	sites, _ := view.holders(s)
	return (share.Enough() || !sp.obeys(ruleEnough)) && containsAll(sites, share.Keepers)
}

func containsAll(all, some []string) bool {
	return !slices.ContainsFunc(some, func(site string) bool { return !slices.Contains(all, site) })
}

// Ask begins the Handover of those surplus copies that every keeper is said to list, and returns the question for each keeper.
func (sp *Surplus) Ask(r kv.Reader, ids []record.ID) (h Handover, questions map[string]*Question, _ error) {
	if err := sp.mayHandOver(r); err != nil {
		return h, nil, err
	}
	now, view, have := table.LoadState(r), sp.viewer(r), ledger.Vector(r)
	h, questions = Handover{Log: now.Log, Epoch: now.Placement.Epoch}, map[string]*Question{}
	for _, id := range ids {
		s := load(r, id)
		if !sp.mayGo(view, s) {
			continue
		}
		h.Copies = append(h.Copies, SurplusCopy{ID: id, Life: s.Lives[slices.IndexFunc(s.Lives, func(l life) bool { return !l.expired() })].Born})
		for _, site := range view.allShares().of(s.snapshot.Host).Keepers {
			if questions[site] == nil {
				questions[site] = &Question{Have: have}
			}
			questions[site].IDs = append(questions[site].IDs, id)
		}
	}
	return h, questions, nil
}

// Answer returns those of a question's snapshots that this site shows, and keeps by its own rules. It fails with Busy until the asker's records have arrived.
func (sp *Surplus) Answer(r kv.Reader, q *Question) (shown []record.ID, _ error) {
	if err := sp.mayHandOver(r); err != nil {
		return nil, err
	}
	if !ledger.Holds(r, maps.All(q.Have)) && sp.obeys(ruleAskersRecords) {
		return nil, rpc.Errorf(rpc.Busy, "site %s has yet to get the records of the site that asks", sp.Site)
	}
	view := sp.viewer(r)
	for _, id := range q.IDs {
		if s := load(r, id); s != nil && s.visible() && (view.keeps(s.snapshot.Host) || !sp.obeys(ruleOnlyKeepersAnswer)) {
			shown = append(shown, id)
		}
	}
	return shown, nil
}

// Hear takes a site's Answer.
func (h *Handover) Hear(site string, shown []record.ID) {
	shown = with(shown)
	for i := range h.Copies {
		if _, is := slices.BinarySearchFunc(shown, h.Copies[i].ID, record.ID.Compare); is {
			h.Copies[i].ShownAt = append(h.Copies[i].ShownAt, site)
		}
	}
}

// Droppable returns the copies of a Handover that Drop would drop now.
func (sp *Surplus) Droppable(r kv.Reader, h *Handover) []SurplusCopy {
	now, view := table.LoadState(r), sp.viewer(r)
	if sp.mayHandOver(r) != nil || h.Log != now.Log || h.Epoch != now.Placement.Epoch && sp.obeys(ruleSameRules) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(h.Copies), func(c SurplusCopy) bool {
		s := load(r, c.ID)
		if !sp.mayGo(view, s) {
			return true
		}
		answered := containsAll(c.ShownAt, view.allShares().of(s.snapshot.Host).Keepers) || !sp.obeys(ruleFreshAnswers)
		lives := slices.ContainsFunc(s.Lives, func(l life) bool { return l.Born == c.Life && !l.expired() }) || !sp.obeys(ruleSameLife)
		inUse := sp.obeys(ruleDropUnpinned) && sp.pinned(r, c.ID) || guestLeft(r, &now, c.ID, h.Trash) > 0
		return !answered || !lives || inUse
	})
}

// Drop unlists the Droppable copies, and returns how many. They are then elsewhere, and collection frees their chunks.
func (sp *Surplus) Drop(tx kv.Tx, h *Handover) int {
	var ids []record.ID
	for _, c := range sp.Droppable(tx, h) {
		ids = append(ids, c.ID)
	}
	ids = with(ids)
	u := sp.log.begin(tx)
	u.announce(ids, false)
	for _, id := range ids {
		u.change(id, func(s *stored) { s.setElsewhere(sp.obeys(ruleDropIsNoLoss)) })
		tx.Delete(table.Guests.Key().ID(id))
	}
	u.finish()
	sp.snapshots.freed.Add(uint64(len(ids)))
	return len(ids)
}

// mostPassing bounds the snapshots that PassingTo counts for one site, and so its time.
const mostPassing = 10_000

// PassingTo counts, by site, the snapshots that will soon be only there: the site is their host's only keeper, and their other
// copies may be dropped on its word. It leaves out those that only that site has already, by the sites that count.
// The count is a lower bound. It is zero only if there are none, or if one of the site's snapshots was left out.
func (sp *Surplus) PassingTo(r kv.Reader, counted Counted) map[string]int64 {
	if !Ruled(r) {
		return nil
	}
	passing, placed := map[string]int64{}, members.RecordedPlacement(r)
	for name := range sp.snapshots.Datasets(r, DatasetName{}) {
		share := placed.Of(name.Host)
		if len(share.Rules) == 0 || len(share.Keepers) != 1 || !share.Enough() || share.Keeps(sp.Site) {
			continue
		}
		keeper := share.Keepers[0]
		for e := range sp.snapshots.Dataset(r, name.Host, name.Dataset) {
			if e.Expired() || len(e.Sites) == 0 {
				continue
			}
			onlyThere := !e.Listed() && slices.Contains(e.Holders, keeper) && !counted.AnyBesides(keeper, e.Sites)
			if onlyThere || passing[keeper] == mostPassing {
				break
			}
			passing[keeper]++
		}
	}
	return passing
}
