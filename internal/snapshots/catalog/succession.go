package catalog

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// A site keeps its name and its key when it is rebuilt, and may keep its addresses too. So which
// machines are the site is recorded: those of the latest rebuild, whose number comes from the kit.
// Machines of the same rebuild differ in their lineage, as after a wipe, and of those the last to start wins.
const (
	// rebuiltTopic holds a tenure under SITE/NUMBER. Up to the third release it held addresses.
	rebuiltTopic = "machines/rebuilt"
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

// Machines is what a site's leader knows of the machines that it leads.
type Machines struct {
	Boot
	// Rebuilt is the number of the latest rebuild from which any of them has its folder, or zero.
	Rebuilt int64
	// Nodes are their addresses, which only tell others where to call.
	Nodes []string
}

// tenure says which machines of one rebuild are the site.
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
	// Rebuilt, if not zero, is a rebuild that the machines belong to from now on, whichever of them are up.
	Rebuilt  int64            `cbor:",omitempty"`
	Settings []record.Setting `cbor:",omitempty"`
}

// Succession returns the next thing that the machines must record, or nil.
func (c *Catalog) Succession(r kv.Reader, m Machines) *Succession {
	rebuilt, _ := kv.Load[int64](r, rebuiltRow.key())
	latest, present := c.latestTenure(r, c.Site)
	self, superseded := loadFormer(r)
	_, recorded := c.Setting(r, lineageTopic, lineageKey(c.Site, m.Lineage))
	switch {
	case m.Rebuilt > rebuilt:
		return &Succession{Rebuilt: m.Rebuilt}
	case superseded && rebuilt >= latest && rebuilt > self.Rebuilt:
		return &Succession{Resume: true}
	case superseded:
		return nil
	case rebuilt < latest || rebuilt == latest && slices.Contains(present.Replaced, m.Boot):
		return &Succession{StandDown: &Former{Site: c.Site, Nodes: m.Nodes, Lineage: m.Lineage, Rebuilt: rebuilt}}
	case !recorded:
		return c.recordLineage(r, m.Lineage)
	case c.lacksSettings(r):
		return nil // The machines can't know yet whom they replace.
	case rebuilt > latest:
		return c.recordTenure(rebuilt, tenure{Boot: m.Boot})
	case present.Boot.Lineage != m.Lineage || present.Boot.Epoch < m.Epoch:
		return c.recordTenure(rebuilt, present.passedTo(m.Boot))
	case c.HasTwin(r) && slices.ContainsFunc(c.formers(r), func(f Former) bool { return slices.Contains(f.Closed, loadState(r).Log) }):
		return &Succession{Reopen: true}
	}
	return nil
}

// lacksSettings reports whether the site is replaying, and has yet to get all of any site's summary.
func (c *Catalog) lacksSettings(r kv.Reader) bool {
	b := loadRebuild(r)
	return c.Replaying(r) && (b == nil || len(b.Summarized) == 0)
}

func (t tenure) passedTo(next Boot) tenure {
	if t.Boot.Lineage != 0 && t.Boot.Lineage != next.Lineage {
		t.Replaced = append(t.Replaced[max(0, len(t.Replaced)+1-maxReplaced):], t.Boot)
	}
	t.Boot = next
	return t
}

func (c *Catalog) recordTenure(rebuilt int64, t tenure) *Succession {
	return &Succession{Settings: []record.Setting{{Topic: rebuiltTopic, Key: fmt.Sprintf("%s/%020d", c.Site, rebuilt), Value: kv.Encode(t)}}}
}

// latestTenure returns a site's latest rebuild. Its tenure is zero if none is recorded.
func (c *Catalog) latestTenure(r kv.Reader, site string) (rebuilt int64, t tenure) {
	var value []byte
	for s := range c.SettingsUnder(r, rebuiltTopic, site+"/", "") {
		if n, err := strconv.ParseInt(s.Key[len(site)+1:], 10, 64); err == nil && s.Site == site {
			rebuilt, value = n, s.Value
		}
	}
	if kv.Unmarshal(value, &t) != nil {
		return rebuilt, tenure{}
	}
	return rebuilt, t
}

// Incarnation tells apart the sets of machines that have been one site. It is zero for the first.
type Incarnation struct {
	rebuilt int64
	lineage uint64
}

// Incarnation returns that of a site's present machines.
func (c *Catalog) Incarnation(r kv.Reader, site string) Incarnation {
	rebuilt, t := c.latestTenure(r, site)
	if len(t.Replaced) == 0 {
		return Incarnation{rebuilt: rebuilt}
	}
	return Incarnation{rebuilt, t.Boot.Lineage}
}

// Routes returns the addresses at which to call superseded machines: those that their site does not use now.
func (c *Catalog) Routes(r kv.Reader, f Former) []string {
	announced, _ := c.Setting(r, NodesTopic, f.Site)
	taken := strings.Fields(string(announced.Value))
	return slices.DeleteFunc(slices.Clone(f.Nodes), func(addr string) bool { return slices.Contains(taken, addr) })
}

func lineageKey(site string, lineage uint64) string { return fmt.Sprintf("%s/%016x", site, lineage) }

// recordLineage comes before the machines first announce their addresses. So a site
// that has announced some, and has recorded no lineage, did so under an earlier release.
func (c *Catalog) recordLineage(r kv.Reader, lineage uint64) *Succession {
	s := &Succession{Settings: []record.Setting{{Topic: lineageTopic, Key: lineageKey(c.Site, lineage), Value: []byte{1}}}}
	_, announced := c.Setting(r, NodesTopic, c.Site)
	if announced && len(slices.Collect(c.SettingsUnder(r, lineageTopic, c.Site+"/", ""))) == 0 {
		s.Settings = append(s.Settings, record.Setting{Topic: lineageTopic, Key: earlierLineages, Value: []byte{1}})
	}
	return s
}

// Remembers reports whether the catalog has the history of one of this site's lineages.
// If not, no site knows which snapshots are in the shards that the lineage left on the disks.
func (c *Catalog) Remembers(r kv.Reader, lineage uint64) bool {
	_, recorded := c.Setting(r, lineageTopic, lineageKey(c.Site, lineage))
	_, earlier := c.Setting(r, lineageTopic, earlierLineages)
	return recorded || earlier
}
