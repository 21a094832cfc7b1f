package catalog

import (
	"crypto/sha256"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// A snapshot that this site does not list is elsewhere if the site is no keeper of its host. It is then neither
// fetched, nor a root for collection. Each write of a snapshot sorts it, and after a change of the rules or the members Tidy sorts them all.
//
// A copy that the site has lost, rather than dropped, stays pending. Its remains may be all there is, until the keepers have answered for it.
// Outside the host's fence it can't be fetched again, so there it stays pending only for the sake of those remains.

// elsewhereBit is set in the PendingSeq of a snapshot that is elsewhere. So those follow the pending ones in table.PendingIndex.
const elsewhereBit = 1 << 63

// The values of table.DatasetIndex.
const (
	rowHidden byte = iota
	rowVisible
	rowElsewhere
)

// sortScan is how many rows a step of sorting may pass over for each that it may change.
const sortScan = 20

func (s *stored) elsewhere() bool { return s.PendingSeq&elsewhereBit != 0 }

// lacking reports whether a snapshot is unexpired, and pending or elsewhere.
func (s *stored) lacking() bool { return s.PendingSeq&^elsewhereBit != 0 }

// setElsewhere takes effect with the next write, unless the site lists the snapshot or keeps its host.
func (s *stored) setElsewhere(is bool) {
	if is != s.elsewhere() {
		if s.PendingSeq = 0; is {
			s.PendingSeq = elsewhereBit
		}
	}
}

// Ruled reports whether the site has any placement rule. It costs less than reading them.
func Ruled(r kv.Reader) bool { return table.LoadState(r).Placement.Ruled }

// Sorting reports whether some snapshots may still be pending or elsewhere by earlier rules.
func Sorting(r kv.Reader) bool { return table.LoadState(r).Placement.Next != nil }

// PlacementEpoch returns a number that grows with each change of the rules, and of the members while there are rules.
func PlacementEpoch(r kv.Reader) uint64 { return table.LoadState(r).Placement.Epoch }

// shares remembers what the rules say of some hosts.
type shares struct {
	placement members.Placement
	byHost    map[string]members.Share
}

func readShares(r kv.Reader, ruled bool) *shares {
	if !ruled {
		return &shares{}
	}
	return &shares{members.RecordedPlacement(r), map[string]members.Share{}}
}

// of returns a host's share. It is zero if there is no rule at all.
func (all *shares) of(host string) members.Share {
	share, known := all.byHost[host]
	if !known && all.byHost != nil {
		share = all.placement.Of(host)
		all.byHost[host] = share
	}
	return share
}

// keeps reports whether a site keeps a host. One that no rule covers is kept even by a site that is retired, or has yet to hear of its Join.
func (all *shares) keeps(site, host string) bool {
	share := all.of(host)
	return len(share.Rules) == 0 || share.Keeps(site)
}

func (u *update) keeps(host string) bool {
	if !u.Placement.Ruled {
		return true
	}
	if u.shares == nil {
		u.shares = readShares(u.tx, true)
	}
	return u.shares.keeps(u.Site, host)
}

func (v *viewer) allShares() *shares {
	if v.shares == nil {
		v.shares = readShares(v.r, Ruled(v.r))
	}
	return v.shares
}

func (v *viewer) keeps(host string) bool { return v.allShares().keeps(v.Site, host) }

// Keeps reports whether this site keeps a host's snapshots.
func (sn *Snapshots) Keeps(r kv.Reader, host string) bool { return sn.viewer(r).keeps(host) }

// FencedOut reports whether this site is outside a host's fence, so that no other site sends it the host's data.
func (sn *Snapshots) FencedOut(r kv.Reader, host string) bool {
	return !sn.viewer(r).allShares().of(host).Allows(sn.Site)
}

// Keeping returns a test of whether a site keeps a host. It is for one goroutine, and does not read r again.
func (sn *Snapshots) Keeping(r kv.Reader, site string) func(host string) bool {
	placed := readShares(r, Ruled(r))
	return func(host string) bool { return placed.keeps(site, host) }
}

// sort decides whether a snapshot that is being written is pending, elsewhere or neither.
func (u *update) sort(s *stored) {
	own := s.claim(u.Site)
	switch {
	case s.Listed || u.keeps(s.snapshot.Host):
		s.setElsewhere(false)
	case own.Site == "", !u.obeys(ruleKeepLostCopy), s.expired() && !u.log.snapshots.KeepsRemains(u.tx, s.id):
		s.setElsewhere(true)
	case kv.Format(u.tx) >= 7 && !u.shares.of(s.snapshot.Host).Allows(u.Site) && u.needsNoRemains(s): // No site would send it.
		s.setElsewhere(true)
	}
	switch {
	case s.Listed || s.expired() || s.skipped():
		s.PendingSeq &= elsewhereBit
	case s.lacking():
	case s.elsewhere():
		u.Placement.ElsewhereSeq++
		s.PendingSeq |= u.Placement.ElsewhereSeq
	default:
		u.PendingSeq++
		s.PendingSeq = u.PendingSeq
	}
}

// needsNoRemains reports whether the site has nothing left of a lost copy, or only part of trash that it has given up and a member lists.
func (u *update) needsNoRemains(s *stored) bool {
	sn := u.log.snapshots
	if !sn.KeepsRemains(u.tx, s.id) {
		return true
	}
	sites, _ := u.viewer(u.tx).holders(s)
	return s.expired() && !sn.AwaitsRest(u.tx, s.id) && len(sites) > 0
}

// notePlacement starts the sorting again if the rules or the members have changed. A record that
// concerns them counts even if it leads back to the same, since other sites may have acted on what lay between.
func (u *update) notePlacement(byRecord bool) {
	p, rules := &u.Placement, members.Rules(u.tx)
	if len(rules) == 0 && !p.Ruled {
		return
	}
	digest := sha256.Sum256(kv.Encode([]any{rules, members.Unretired(members.AllRecorded(u.tx))}))
	if byRecord || !slices.Equal(digest[:], p.Digest) {
		p.Ruled, p.Digest, p.Next, u.shares = len(rules) > 0, digest[:], table.DatasetIndex.Key(), nil
		p.Epoch++
	}
}

// sortSome goes on with the pass over all snapshots.
func (u *update) sortSome() {
	most := u.step(u.tx)
	rows := table.Take(u.tx.Scan(u.Placement.Next, kv.PrefixEnd(table.DatasetIndex.Key())), most*sortScan)
	ends := len(rows) < most*sortScan
	for i, row := range rows {
		u.Placement.Next = table.After(row.Key)
		if state := row.Value[0]; state == rowVisible || u.keeps(datasetOf(row.Key).Host) == (state == rowHidden) {
			continue
		}
		u.change(table.LastID(row.Key), func(*stored) {})
		if most--; most == 0 {
			ends = ends && i == len(rows)-1
			break
		}
	}
	if ends {
		u.Placement.Next = nil
	}
}

// placed reports whether a snapshot is elsewhere and unexpired, and each keeper with room lists it.
// That counts as much as a copy here, at a site that will never have one.
func (v *viewer) placed(s *stored) bool {
	if !s.elsewhere() || s.expired() || !v.obeys(ruleSuccessorElsewhere) {
		return false
	}
	sites, _ := v.holders(s)
	keepers := v.allShares().of(s.snapshot.Host).Keepers
	return len(sites) > 0 && len(keepers) > 0 &&
		!slices.ContainsFunc(keepers, func(site string) bool { return !slices.Contains(sites, site) && !IsFull(v.r, site) })
}

// stands reports whether a snapshot can take an expired one's place at this site.
func (v *viewer) stands(s *stored) bool { return s.visible() || v.placed(s) }

// parentSearch bounds the snapshots among which Parents looks for those that are elsewhere.
const parentSearch = 256

// Parents returns the snapshots that a new backup descends from: the dataset's Heads and, at a site that
// is no keeper, the heads that are elsewhere. Otherwise those would get no descendant, and never expire.
func (sn *Snapshots) Parents(r kv.Reader, host, dataset string, heads []Entry) (parents []record.ID) {
	view, covered, looked := sn.viewer(r), map[record.ID]bool{}, 0
	if !view.keeps(host) && sn.obeys(ruleParentsElsewhere) {
		for k := range (selection{host, dataset}).backwards(r, table.DatasetIndex) {
			s := load(r, table.LastID(k))
			if looked++; looked > parentSearch || s.snapshot.Imported {
				break
			}
			there := s.elsewhere() && s.lacking() && view.offers(s)
			if there && !covered[s.id] {
				parents = append(parents, s.id)
			}
			for _, id := range s.Up {
				covered[id] = covered[id] || covered[s.id] || there || s.visible()
			}
		}
	}
	for _, head := range heads {
		if !covered[head.ID] {
			parents = append(parents, head.ID)
		}
	}
	return parents
}
