package checker

import (
	"cmp"
	"slices"
	"time"
)

// The promises of placement rules. Only some drills set those, so Promises leaves them out.
const (
	Placed Promise = "placed" // Healed and quiet, a host's keepers list all its snapshots, and other sites only their recent ones.
	Enough Promise = "enough" // A site drops a copy only if enough others have it.
)

const (
	// Place sets the rule of a Host to have a copy at each of Keepers, and Keep recent ones. Without Keepers it removes the rule.
	Place Kind = "place"
	// ListRules shows the Rules that a site goes by.
	ListRules Kind = "list-rules"
)

// Rule is a placement rule that is named after its one host.
type Rule struct {
	Name    string   `json:"name"`
	Keepers []string `json:"keepers"`
	Recent  int      `json:"recent"`
}

// keptUntil returns when the first rule began to be set that lets a site drop a host's snapshots.
func (f *facts) keptUntil(site, host string) time.Duration {
	until := Forever
	for _, e := range f.byKind[Place] {
		if e.Host == host && len(e.Keepers) > 0 && !slices.Contains(e.Keepers, site) {
			until = min(until, e.Start)
		}
	}
	return until
}

// outlastsWipes reports whether a snapshot must have come through its moves: a site that
// was not wiped has shown it, and the other sites were wiped less often than any rule asks for copies.
func (f *facts) outlastsWipes(s *snapshot, quiet *Event) bool {
	least := len(f.Sites)
	for _, e := range f.byKind[Place] {
		if e.Host == s.Host && len(e.Keepers) > 0 {
			least = min(least, len(e.Keepers))
		}
	}
	return slices.ContainsFunc(s.shown, func(p span) bool {
		wipes := slices.DeleteFunc(slices.Clone(f.wipes), func(w *Event) bool { return w.End < p.from || w.Start > quiet.End })
		return p.from <= quiet.Start && quiet.End < p.until && len(wipes) < least
	})
}

// rulesIn returns the rules that a site showed last in a quiet time, in order.
func (f *facts) rulesIn(site string, quiet *Event) []Rule {
	e := f.last(ListRules, site, quiet)
	if e == nil {
		return nil
	}
	return slices.SortedFunc(slices.Values(e.Rules), func(a, b Rule) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), slices.Compare(a.Keepers, b.Keepers), cmp.Compare(a.Recent, b.Recent))
	})
}

// share reports whether a site keeps a host by some rules, and how many recent snapshots it may have if not.
func share(rules []Rule, site, host string) (keeps bool, recent int) {
	for _, rule := range rules {
		if rule.Name == host {
			keeps, recent = keeps || slices.Contains(rule.Keepers, site), max(recent, rule.Recent)
		}
	}
	return keeps || recent == 0, recent
}

// checkPlaced demands that the sites show the same rules at the end of a quiet time, that each was set, and that no surplus remains.
func (j *judge) checkPlaced(quiet *Event) {
	if len(j.byKind[Place]) == 0 {
		return
	}
	same := func(a, b Rule) bool {
		return a.Name == b.Name && a.Recent == b.Recent && slices.Equal(a.Keepers, b.Keepers)
	}
	for _, site := range j.Sites {
		rules := j.rulesIn(site, quiet)
		j.expect(Placed, j.last(ListRules, site, quiet) != nil && slices.EqualFunc(rules, j.rulesIn(j.Sites[0], quiet), same), quiet,
			"%s shows no rules, or others than %s: %v", site, j.Sites[0], rules)
		for _, rule := range rules {
			j.expect(Placed, slices.ContainsFunc(j.byKind[Place], func(e *Event) bool { return same(rule, Rule{e.Host, e.Keepers, e.Keep}) }), quiet,
				"%s shows a rule that nobody has set: %v", site, rule)
		}
		if e := j.last(List, site, quiet); e != nil {
			j.checkSurplus(e, rules)
		}
	}
}

// checkSurplus allows a site that is no keeper its own recent snapshots of each job. One that no backup has confirmed may be of any job.
func (j *judge) checkSurplus(listing *Event, rules []Rule) {
	type job struct {
		dataset
		name string
	}
	ofDataset, ofJob := map[dataset]int{}, map[job]int{}
	for _, id := range listing.Listed {
		s := j.snapshots[id]
		keeps, recent := share(rules, listing.Site, s.Host)
		if keeps {
			continue
		}
		jobs := map[string]bool{"": true}
		for _, b := range j.backups[s.dataset()] {
			jobs[b.Target] = true
		}
		ofDataset[s.dataset()]++
		allowed := s.Origin == listing.Site && ofDataset[s.dataset()] <= recent*len(jobs)
		if s.backup != nil {
			own := job{s.dataset(), s.backup.Target}
			ofJob[own]++
			allowed = allowed && ofJob[own] <= recent
		}
		j.expect(Placed, allowed, listing, "%s still lists %s of %s, which it does not keep", listing.Site, s.ID, s.Host)
	}
}

// checkLoneCopies demands that a site keeps listing a backup while it has been cut off ever since that began.
func (j *judge) checkLoneCopies() {
	for _, e := range j.byKind[List] {
		for _, cut := range j.faults(e.Site, e, Isolated) {
			for _, s := range j.byHost[e.Host] {
				b := s.backup
				if b != nil && b.Site == e.Site && j.keptUntil(e.Site, s.Host) <= e.End && e.OK() && j.firm(b, e.Start, e.End) &&
					cut.during(b.Start, e.End) && j.fateAt(s, e.Site, e.Start, e.End) == live {
					j.expect(Enough, slices.Contains(e.Listed, s.ID), e, "%s has dropped %s, which no other site can have", e.Site, s.ID)
				}
			}
		}
	}
}
