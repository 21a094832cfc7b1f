package catalog_test

import (
	"fmt"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/events"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// Operators forget the snapshots of one host, and a policy expires the other's.
const (
	manualHost = "manual"
	policyHost = "policy"
)

// backup is a backup in progress.
type backup struct {
	host    string
	base    record.ID
	parents []record.ID
	// binding means that the site was fit to promise the base when it began. If it
	// was not, the gate may find the base gone, and the host sends the data again.
	binding bool
}

func (w *world) begin(s *site, host string) {
	s.backup = &backup{host: host, binding: catalog.Synced(s.disk) && w.inGoodStanding(s)}
	heads := s.Snapshots.Heads(s.disk, host, "d")
	s.backup.parents = s.Snapshots.Parents(s.disk, host, "d", heads)
	for _, head := range heads {
		s.backup.base = head.ID
	}
	s.backup.binding = s.backup.binding && !w.orphaned(s.backup.base) && !w.released[siteAndID{s, s.backup.base}]
}

func (w *world) commit(s *site) (id record.ID) {
	b := s.backup
	s.backup = nil
	snapshot := record.Snapshot{Host: b.host, Dataset: "d", Parents: b.parents, Bytes: 1 + w.Uint64N(1<<40), Time: w.now}
	var err error
	w.apply(s, func(tx kv.Tx) { id, err = s.Listings.Commit(tx, snapshot) })
	if err != nil {
		w.violate("%s refused a commit: %v", s.Site, err)
	}
	w.note(s, "commit", id.Short(), "on", b.base.Short())
	w.parents[id] = b.parents
	if b.binding && !b.base.IsZero() {
		w.promise(s, "commit on top", b.base, lastRecord(s))
	}
	return id
}

// fetch lists the pending snapshots that a site in reach has, and judges those that are listed.
func (w *world) fetch(s *site, chance float64) {
	for _, e := range slices.Collect(s.Snapshots.Pending(s.disk, 0)) {
		if w.Float64() < chance && slices.ContainsFunc(w.sites, func(from *site) bool {
			there, _ := from.Snapshots.Lookup(from.disk, e.ID)
			return there.Listed() && !w.cut[[2]*site{s, from}]
		}) {
			w.apply(s, func(tx kv.Tx) { s.Listings.List(tx, e.ID) })
		}
	}
	w.judge(s, chance)
}

// judge gives some of the snapshots that a site shows a verdict, which is unlike that of any other site.
func (w *world) judge(s *site, chance float64) {
	var batch []record.Judgement
	for _, id := range s.Snapshots.Unjudged(s.disk) {
		if own := s.Site[0]; w.Float64() < chance {
			var flaws record.Flaws
			if chance < 1 { // A story's snapshots must be able to replace each other.
				flaws = record.Flaws(own % 3)
			}
			batch = append(batch, record.Judgement{ID: id, Verdict: record.Verdict{
				Judged: true, Flaws: flaws, Keeps: []record.Kept{{ID: record.ID{own}}}, Renewed: [2][]byte{{own}},
			}})
		}
	}
	w.reached["verdict"] += len(batch)
	w.apply(s, func(tx kv.Tx) { s.Listings.Judge(tx, batch...) })
}

func (w *world) forget(s *site, id record.ID) {
	w.apply(s, func(tx kv.Tx) {
		if s.Lives.Forget(tx, id) == nil {
			w.note(s, "forget", id.Short())
			w.expired[id] = true
		}
	})
}

// end expires a snapshot as an age limit does. Like displace, it records no knowledge, since nobody here resolves doubts.
func (w *world) end(s *site, id record.ID) {
	w.apply(s, func(tx kv.Tx) {
		s.Lives.EndKnowing(tx, nil, []record.ID{id})
		if e, _ := s.Snapshots.Lookup(tx, id); e.Expired() {
			w.note(s, "end", id.Short())
			w.expired[id] = true
		}
	})
}

// displace expires a snapshot in favour of its child.
func (w *world) displace(s *site, id, child record.ID) {
	w.apply(s, func(tx kv.Tx) {
		if s.Lives.Displace(tx, []catalog.Displacement{{ID: id, Successor: child}}) > 0 {
			w.note(s, "displace", id.Short(), "for", child.Short())
			w.expired[id] = true
		}
	})
}

func (w *world) revive(s *site, id record.ID, hold bool) (err error) {
	what, do := "undelete", s.Lives.Undelete
	if hold {
		what, do = "hold", s.Lives.Hold
	}
	next, abandoned := lastRecord(s), catalog.Abandoned(s.disk, id)
	next.Seq++
	// A site that may have forgotten its release, or was admitted after another's, can't bind the others. It must have the snapshot for them to fetch.
	before, _ := s.Snapshots.Lookup(s.disk, id)
	supplies := before.Listed() && (!catalog.Synced(s.disk) || s.Retrials.Barred(s.disk, id)) && w.mayBeBound(s, id)
	w.apply(s, func(tx kv.Tx) { err = do(tx, id) })
	if err != nil {
		w.reached["refused revival"]++
		return err
	}
	w.note(s, what, id.Short())
	if abandoned || supplies || !w.inGoodStanding(s) {
		w.needs = append(w.needs, &need{snapshot: id})
	}
	w.promise(s, what, id, next)
	return nil
}

// mayBeBound reports whether a site has released a snapshot, or was added and may have inherited another's release.
func (w *world) mayBeBound(s *site, id record.ID) bool {
	_, joined := w.stray[s.Site]
	for release := range w.released {
		if release.id == id && (joined || release.site == s) {
			return true
		}
	}
	return false
}

// release lets time pass in a site's trash, and releases what is due.
func (w *world) release(s *site, passed time.Duration) {
	w.apply(s, func(tx kv.Tx) { s.Trash.Tick(tx, s.Trash.Elapsed(tx)+passed) })
	due := s.Trash.Due(s.disk, s.trash)
	if len(due) == 0 {
		return
	}
	kept := slices.DeleteFunc(slices.Collect(s.Snapshots.Dataset(s.disk, policyHost, "")), func(e catalog.Entry) bool {
		return !e.Listed() || e.Released || catalog.Abandoned(s.disk, e.ID)
	})
	w.note(s, "release", due)
	for _, life := range due {
		w.released[siteAndID{s, catalog.Owner(s.disk, life)}] = true
	}
	w.apply(s, func(tx kv.Tx) { s.Trash.Release(tx, due, s.trash) })
	for _, was := range kept {
		if e, known := s.Snapshots.Lookup(s.disk, was.ID); !known || e.Released {
			w.judgeRelease(s, was.ID)
		}
	}
}

func (w *world) tidy(s *site) {
	for _, name := range s.Retrials.Doubts(s.disk) { // This world's policy upholds every expiry.
		retrial := catalog.Retrial{Version: ledger.Version(s.disk)}
		for e := range s.Snapshots.Dataset(s.disk, name.Host, name.Dataset) {
			retrial.Upheld = append(retrial.Upheld, e.ID)
		}
		w.apply(s, func(tx kv.Tx) { _ = s.Retrials.Resolve(tx, retrial) })
	}
	if successors := s.Retrials.NewSuccessors(s.disk, s.trash); len(successors) > 0 {
		w.apply(s, func(tx kv.Tx) { s.Retrials.Restate(tx, successors) })
		w.reached["restate"]++
	}
	if s.Snapshots.Fetched(s.disk) {
		w.apply(s, s.Log.EndRebuild)
	}
	if s.Log.Untidy(s.disk) {
		before := s.Snapshots.Counts(s.disk).Records
		w.apply(s, s.Log.Tidy)
		if s.Snapshots.Counts(s.disk).Records < before {
			w.reached["trim"]++
		}
	}
}

func (w *world) retire(s, gone *site) (err error) {
	next := lastRecord(s)
	next.Seq++
	w.apply(s, func(tx kv.Tx) { err = s.Mesh.Retire(s.Log, tx, gone.Site) })
	if ledger.Vector(s.disk).Has(next) {
		w.note(s, "retire", gone.Site)
		w.retirements[gone.Site] = append(w.retirements[gone.Site], next)
		w.forgets(gone, nil, s)
	}
	return err
}

// join has a sponsor add a site, which starts if it is new.
func (w *world) join(sponsor *site, name string) *site {
	before, standing := ledger.Version(sponsor.disk), sponsor.counts(sponsor.Site)
	w.apply(sponsor, func(tx kv.Tx) { _ = sponsor.Mesh.Join(sponsor.Log, tx, memberOf(name)) })
	if ledger.Version(sponsor.disk) == before {
		return nil
	}
	w.note(sponsor, "join", name)
	w.stray[name] = !standing
	if i := slices.IndexFunc(w.sites, func(s *site) bool { return s.Site == name }); i >= 0 {
		return w.sites[i]
	}
	return w.addSite(name)
}

// action is something that can happen at a site, and how often.
type action struct {
	weight int
	do     func(w *world, s *site)
}

// onSnapshot acts on one of a host's snapshots, if the site knows of any.
func onSnapshot(host string, do func(w *world, s *site, e catalog.Entry)) func(*world, *site) {
	return func(w *world, s *site) {
		if e, ok := pick(w, slices.Collect(s.Snapshots.Dataset(s.disk, host, ""))); ok {
			do(w, s, e)
		}
	}
}

func onMessage(do func(w *world, m *message)) func(*world, *site) {
	return func(w *world, _ *site) {
		if m, ok := pick(w, w.messages); ok {
			do(w, m)
		}
	}
}

func onOther(do func(w *world, s, other *site)) func(*world, *site) {
	return func(w *world, s *site) {
		if other, _ := pick(w, w.sites); other != s {
			do(w, s, other)
		}
	}
}

// everyday is what happens in every run.
var everyday = []action{
	{3000, onOther(func(w *world, s, other *site) { w.send(s, other) })},
	{4000, onMessage(func(w *world, m *message) {
		// A request that was given up on lingers, and one behind a cut waits.
		if !w.cut[[2]*site{m.from, m.to}] && (m.link != nil || w.IntN(w.linger) == 0) {
			w.deliver(m, w.IntN(3) > 0)
		}
	})},
	{60, onMessage(func(w *world, m *message) { w.timeOut(m, w.IntN(2) == 0) })},
	{200, func(w *world, s *site) {
		if s.backup == nil {
			w.begin(s, []string{manualHost, policyHost}[w.IntN(2)])
		} else {
			w.commit(s)
		}
	}},
	{300, func(w *world, s *site) { w.fetch(s, 0.7) }},
	{150, onSnapshot(manualHost, func(w *world, s *site, e catalog.Entry) {
		if e.ID[0]%3 == 0 && !e.Expired() {
			w.end(s, e.ID)
		} else {
			w.forget(s, e.ID)
		}
	})},
	{200, onSnapshot(policyHost, func(w *world, s *site, e catalog.Entry) {
		if parent, ok := pick(w, e.Ancestors); ok {
			w.displace(s, parent, e.ID)
		}
	})},
	{30, onSnapshot("", func(w *world, s *site, e catalog.Entry) { _ = w.revive(s, e.ID, w.IntN(2) == 0) })},
	{100, onSnapshot("", func(w *world, s *site, e catalog.Entry) {
		w.unheld[e.ID] = w.unheld[e.ID] || e.Held
		w.apply(s, func(tx kv.Tx) { _ = s.Lives.Unhold(tx, e.ID) })
	})},
	{600, func(w *world, s *site) { w.release(s, time.Second) }},
	{400, (*world).tidy},
	{30, func(w *world, s *site) {
		w.apply(s, func(tx kv.Tx) {
			_ = settings.Set(s.Log, tx, "topic", fmt.Sprint(w.IntN(3)), make([]byte, w.IntN(3)))
			_ = events.Note(s.Log, tx, "topic", []byte{byte(w.IntN(256))})
		})
	}},
	{100, func(_ *world, s *site) { s.copies = append(s.copies, s.disk.Clone()) }},
	{30, func(w *world, _ *site) { clear(w.cut) }},
}

// faults are what a run has some of. Leaving some out lets the others go deeper.
var faults = []action{
	{40, onOther(func(w *world, s, other *site) { w.cut[[2]*site{s, other}] = true })},
	{20, func(w *world, s *site) {
		for _, other := range w.sites {
			w.cut[[2]*site{s, other}], w.cut[[2]*site{other, s}] = true, true
		}
	}},
	{100, func(w *world, s *site) {
		if t, ok := pick(w, slices.Collect(s.Trash.All(s.disk, s.trash))); ok {
			_ = w.revive(s, t.ID, false)
		}
	}},
	{20, (*world).elect},
	{8, (*world).coldStart},
	{15, func(w *world, s *site) { w.rollBack(s, max(0, len(s.copies)-1-w.IntN(2))) }},
	{3, func(w *world, s *site) { w.rollBack(s, w.IntN(len(s.copies))*w.IntN(2)) }},
	{20, onSnapshot("", func(w *world, s *site, e catalog.Entry) {
		w.damaged[e.ID] = true
		w.lostCopies[e.ID]++
		w.apply(s, func(tx kv.Tx) { s.Listings.Withdraw(tx, e.ID) })
	})},
	{8, onOther(func(w *world, s, other *site) { _ = w.retire(s, other) })},
	{8, func(w *world, s *site) { w.join(s, string(rune('a'+w.IntN(5)))) }},
}
