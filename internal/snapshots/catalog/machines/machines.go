// Package machines decides which set of machines speaks for a site.
//
// A site keeps its name and its key when it is set up again, and may keep its addresses too. So it records
// which machines are the site, in settings that reach all others.
//
//   - The site is the machines of its latest installation, whose number comes from the kit.
//   - Machines of one installation differ in their lineage, as after a wipe. Of those, the last to start wins.
//   - Any others stand down, and become a [Former].
//
// The leader asks [Next] what to record, and the catalog applies that.
package machines

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

const (
	// tenureTopic holds a tenure under SITE/NUMBER. Up to the third release it held addresses.
	tenureTopic = "machines/rebuilt"
	// lineageTopic has the key SITE/LINEAGE for each lineage whose history the catalog has.
	lineageTopic = "machines/lineage"
	// earlierLineages is a key of lineageTopic if the catalog goes back to a release that recorded none.
	earlierLineages = "earlier releases"

	// maxReplaced bounds tenure.Replaced.
	maxReplaced = 16
)

// Boot names a set of machines from one start of the whole set to the next.
type Boot struct {
	// Lineage is drawn when a site forms on empty disks, and Epoch grows with each cold start.
	Lineage, Epoch uint64
}

// Set is what a site's leader knows of the machines that it leads.
type Set struct {
	Boot
	// Installation is the latest one from which any of them has its folder, or zero.
	Installation int64
	// Nodes are their addresses, which only tell others where to call.
	Nodes []string
}

// tenure says which machines of one installation are the site.
type tenure struct {
	Boot Boot
	// Replaced are the machines of other lineages that were the site before.
	Replaced []Boot `cbor:",omitempty"`
}

// Succession is what the machines of a site have to record of their place among its others.
type Succession struct {
	// StandDown, if not nil, makes these machines that Former. Resume undoes that.
	StandDown *Former `cbor:",omitempty"`
	Resume    bool    `cbor:",omitempty"`
	// Reopen begins a new log, since a Former has closed the present one.
	Reopen bool `cbor:",omitempty"`
	// Installation, if not zero, is an installation that the machines belong to from now on, whichever of them are up.
	Installation int64            `cbor:"Rebuilt,omitempty"`
	Settings     []record.Setting `cbor:",omitempty"`
}

// Next returns the next thing that the machines must record, or nil.
func Next(site string, r kv.Reader, m Set) *Succession {
	installation, _ := kv.Load[int64](r, table.InstallationRow.Key())
	latest, present := latestTenure(r, site)
	self, superseded := loadFormer(r)
	_, recorded := settings.Get(r, lineageTopic, lineageKey(site, m.Lineage))
	switch {
	case m.Installation > installation:
		return &Succession{Installation: m.Installation}
	case superseded && installation >= latest && installation > self.Installation:
		return &Succession{Resume: true}
	case superseded:
		return nil
	case installation < latest || installation == latest && slices.Contains(present.Replaced, m.Boot):
		return &Succession{StandDown: &Former{Site: site, Nodes: m.Nodes, Lineage: m.Lineage, Installation: installation}}
	case !recorded:
		return recordLineage(site, r, m.Lineage)
	case rebuild.LacksSettings(r):
		return nil // The machines can't know yet whom they replace.
	case installation > latest:
		return recordTenure(site, installation, tenure{Boot: m.Boot})
	case present.Boot.Lineage != m.Lineage || present.Boot.Epoch < m.Epoch:
		return recordTenure(site, installation, present.passedTo(m.Boot))
	case ledger.HasTwin(r) && slices.ContainsFunc(formers(r), func(f Former) bool { return slices.Contains(f.Closed, table.LoadState(r).Log) }):
		return &Succession{Reopen: true}
	}
	return nil
}

// Apply makes the changes of a Succession that stay on these machines. If they
// resume, it returns the setting which tells the other sites that they offer nothing as a Former.
func (s *Succession) Apply(tx kv.Tx, state *table.State, site string) (resumed *record.Setting) {
	if s.Installation != 0 {
		kv.Store(tx, table.InstallationRow.Key(), &s.Installation)
	}
	if s.StandDown != nil {
		self, logs := *s.StandDown, ledger.LogsOf(tx, site)
		self.Closed, state.Synced = logs[:min(len(logs), maxClosed)], false
		kv.Store(tx, table.SupersededRow.Key(), &self)
	}
	if self, superseded := loadFormer(tx); superseded && s.Resume {
		tx.Delete(table.SupersededRow.Key())
		return new(self.setting())
	}
	return nil
}

func (t tenure) passedTo(next Boot) tenure {
	if t.Boot.Lineage != 0 && t.Boot.Lineage != next.Lineage {
		t.Replaced = append(t.Replaced[max(0, len(t.Replaced)+1-maxReplaced):], t.Boot)
	}
	t.Boot = next
	return t
}

func recordTenure(site string, installation int64, t tenure) *Succession {
	return &Succession{Settings: []record.Setting{{Topic: tenureTopic, Key: fmt.Sprintf("%s/%020d", site, installation), Value: kv.Encode(t)}}}
}

// latestTenure returns a site's latest installation. Its tenure is zero if none is recorded.
func latestTenure(r kv.Reader, site string) (installation int64, t tenure) {
	var value []byte
	for s := range settings.Under(r, tenureTopic, site+"/", "") {
		if n, err := strconv.ParseInt(s.Key[len(site)+1:], 10, 64); err == nil && s.Site == site {
			installation, value = n, s.Value
		}
	}
	if kv.Unmarshal(value, &t) != nil {
		return installation, tenure{}
	}
	return installation, t
}

// Incarnation tells apart the sets of machines that have been one site. It is zero for the first.
type Incarnation struct {
	installation int64
	lineage      uint64
}

// IncarnationOf returns that of a site's present machines.
func IncarnationOf(r kv.Reader, site string) Incarnation {
	installation, t := latestTenure(r, site)
	if len(t.Replaced) == 0 {
		return Incarnation{installation: installation}
	}
	return Incarnation{installation, t.Boot.Lineage}
}

func lineageKey(site string, lineage uint64) string { return fmt.Sprintf("%s/%016x", site, lineage) }

// recordLineage comes before the machines first announce their addresses. So a site
// that has announced some, and has recorded no lineage, did so under an earlier release.
func recordLineage(site string, r kv.Reader, lineage uint64) *Succession {
	s := &Succession{Settings: []record.Setting{{Topic: lineageTopic, Key: lineageKey(site, lineage), Value: []byte{1}}}}
	_, announced := settings.Get(r, members.NodesTopic, site)
	if announced && len(slices.Collect(settings.Under(r, lineageTopic, site+"/", ""))) == 0 {
		s.Settings = append(s.Settings, record.Setting{Topic: lineageTopic, Key: earlierLineages, Value: []byte{1}})
	}
	return s
}

// Remembers reports whether the catalog has the history of one of this site's lineages.
// If not, no site knows which snapshots are in the shards that the lineage left on the disks.
func Remembers(site string, r kv.Reader, lineage uint64) bool {
	_, recorded := settings.Get(r, lineageTopic, lineageKey(site, lineage))
	_, earlier := settings.Get(r, lineageTopic, earlierLineages)
	return recorded || earlier
}
