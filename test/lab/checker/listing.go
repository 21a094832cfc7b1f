package checker

import "slices"

// checkListings demands that a site keeps listing what it has confirmed or
// listed, and hides what it has agreed to forget.
func (j *judge) checkListings() {
	for _, e := range j.byKind[List] {
		if !e.OK() {
			continue
		}
		listed := set(e.Listed)
		j.expect(Once, len(listed) == len(e.Listed), e, "%s lists a snapshot twice", e.Site)
		for _, s := range j.byHost[e.Host] {
			if promise, owed := j.owes(e.Site, s, e); owed {
				j.expect(promise, listed[s.ID], e, "%s had %s and no longer lists it", e.Site, s.ID)
			} else if j.fateAt(s, e.Site, e.Start, e.End) == expired {
				j.expect(Expires, !listed[s.ID], e, "%s lists %s after forgetting it", e.Site, s.ID)
			}
		}
	}
}

// checkAudits demands that a site's disks hold all that it owes, whole, after a power cut and the loss of one node.
func (j *judge) checkAudits() {
	for _, e := range j.byKind[Audit] {
		// A site that is still being rebuilt may refuse to answer without the others.
		if e.End == Forever || e.Abandoned || !e.OK() && len(j.faults(e.Site, &Event{Start: e.Start, End: e.Start}, SiteWiped)) > 0 {
			continue
		}
		j.expect(Saved, e.OK(), e, "the disks of %s, without those of %q, don't serve after a power cut: %q", e.Site, e.Target, e.Error)
		listed := set(e.Listed)
		for _, s := range j.byHost[""] {
			if promise, owed := j.owes(e.Site, s, e); owed && e.OK() {
				j.expect(promise, listed[s.ID], e, "the disks of %s, without those of %q, lack %s after a power cut", e.Site, e.Target, s.ID)
			}
		}
	}
}

// checkAgreement demands that the sites' last listings in a quiet time are the
// same at all keepers, with every snapshot that must have survived and none that was forgotten.
func (j *judge) checkAgreement(quiet *Event) {
	var listings []*Event
	var sets []map[string]bool
	start, end := Forever, quiet.Start
	for _, site := range j.Sites {
		e := j.last(List, site, quiet)
		j.expect(Converges, e != nil, quiet, "%s gave no listing after the faults had ended", site)
		if e != nil {
			listings, sets = append(listings, e), append(sets, set(e.Listed))
			start, end = min(start, e.Start), max(end, e.End)
		}
	}
	rules := j.rulesIn(j.Sites[0], quiet)
	for _, s := range j.byHost[""] {
		var with, without []string
		shownBy := quiet
		for i, e := range listings {
			if sets[i][s.ID] {
				with = append(with, e.Site)
			} else if keeps, _ := share(rules, e.Site, s.Host); keeps {
				without = append(without, e.Site)
				shownBy = e
			}
		}
		fate := j.fateAt(s, anywhere, start, end)
		switch {
		case fate == expired:
			j.expect(Expires, len(with) == 0, shownBy, "%s was forgotten, but %v still list it", s.ID, with)
		case fate != undecided && j.outlastsWipes(s, quiet):
			j.expect(Enough, len(with) > 0, shownBy, "%s of %s/%s from %q has been dropped at every site", s.ID, s.Host, s.Dataset, s.Origin)
			j.expect(Placed, len(with) == 0 || len(without) == 0, shownBy, "%s of %s is at %v, and not at its keepers %v", s.ID, s.Host, with, without)
		case fate != undecided && j.survives(s, quiet):
			j.expect(j.keptBy(s, fate), len(without) == 0, shownBy, "%s of %s/%s from %q is missing at %v", s.ID, s.Host, s.Dataset, s.Origin, without)
		default:
			j.expect(Converges, len(with) == 0 || len(without) == 0, shownBy, "%v list %s, and %v don't", with, s.ID, without)
		}
	}
}

// survives reports whether some site held a whole copy going into the quiet time.
func (f *facts) survives(s *snapshot, quiet *Event) bool {
	if s.Origin == "" && s.backup != nil {
		// Some site confirmed it, but none has ever said which.
		return s.backup.End <= quiet.Start && !slices.ContainsFunc(f.Sites, func(site string) bool {
			return f.lasts(site, s.backup) <= quiet.End
		})
	}
	return f.outlastsWipes(s, quiet) || slices.ContainsFunc(f.Sites, func(site string) bool { return s.heldAt(site, quiet.Start, quiet.End) })
}

// keptBy returns the most specific promise under which a snapshot must reach every site.
func (f *facts) keptBy(s *snapshot, fate fate) Promise {
	if fate == rescued {
		return Kept
	}
	if s.described && slices.ContainsFunc(f.byHost[s.Host], func(o *snapshot) bool {
		return o.Origin != s.Origin && o.Dataset == s.Dataset && o.described && slices.Equal(o.Parents, s.Parents)
	}) {
		return Siblings
	}
	return Converges
}

// last returns a site's last successful request of a kind within a time, about all hosts.
func (f *facts) last(k Kind, site string, in *Event) *Event {
	for _, e := range slices.Backward(f.byKind[k]) {
		if e.Site == site && e.Host == "" && e.OK() && e.within(in) {
			return e
		}
	}
	return nil
}

func set(ids []string) map[string]bool {
	s := make(map[string]bool, len(ids))
	for _, id := range ids {
		s[id] = true
	}
	return s
}
