package catalog

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Machines that are superseded (see Succession) can still sign for their site. They say nothing more
// of what the site holds, has seen or has released, and only offer the snapshots that they have.
const (
	// formerTopic holds each Former under its Name.
	formerTopic = "machines/former"
	// leftoverTopic has the key NAME/ID for each snapshot that a Former has offered.
	leftoverTopic = "machines/leftover"

	// maxClosed bounds Former.Closed. Only the newest logs can still be in use.
	maxClosed = 16
)

// Former is a set of machines that others have superseded.
type Former struct {
	Site string
	// Nodes are its addresses.
	Nodes []string
	// Closed are logs of the site that it acknowledged before it knew.
	Closed []record.Log
	// Needed means that it has snapshots which no other site in contact lists.
	Needed bool
	// Lineage and Rebuilt are those that it had when it stood down. Up to the third release they were not recorded.
	Lineage uint64 `cbor:",omitempty"`
	Rebuilt int64  `cbor:",omitempty"`
}

// Name stands for the machines among an Entry's Holders. No site can have it.
func (f Former) Name() string {
	name := f.Site + " at " + strings.Join(f.Nodes[:min(1, len(f.Nodes))], "")
	if f.Lineage != 0 {
		name += fmt.Sprintf(" (lineage %016x)", f.Lineage)
	}
	return name
}

func leftoverKey(former string, id record.ID) string { return former + "/" + hex.EncodeToString(id[:]) }

// Leftovers returns what superseded machines must record of the snapshots that no
// other site in contact lists, or nil. A silent site may have been destroyed.
// Those in the trash count until the members have released them. It reads every snapshot.
func (c *Catalog) Leftovers(r kv.Reader, inContact Counted) *Succession {
	self, superseded := loadFormer(r)
	if !superseded {
		return nil
	}
	var next Succession
	cutOff := !inContact.AnyBesides(c.Site, c.MemberNames(r))
	for e := range c.Roots(r) {
		if !e.Listed || e.Expired && !e.Undeletable || inContact.AnyBesides(c.Site, e.Sites) {
			continue
		}
		self.Needed = true
		if cutOff { // They would offer every snapshot, and to nobody.
			break
		}
		key := leftoverKey(self.Name(), e.ID)
		if _, offered := c.Setting(r, leftoverTopic, key); !offered && len(next.Settings) < c.limits.batch {
			next.Settings = append(next.Settings, record.Setting{Topic: leftoverTopic, Key: key, Value: []byte{1}})
		}
	}
	if said, _ := c.Setting(r, formerTopic, self.Name()); !slices.Equal(said.Value, kv.Encode(self)) {
		next.Settings = append(next.Settings, record.Setting{Topic: formerTopic, Key: self.Name(), Value: kv.Encode(self)})
	}
	if len(next.Settings) == 0 {
		return nil
	}
	return &next
}

// Succeed records a Succession, as the command at that position.
func (c *Catalog) Succeed(tx kv.Tx, s *Succession, position uint64) {
	if s.Reopen {
		c.ContinueLog(tx, position)
	}
	if s.Rebuilt != 0 {
		kv.Store(tx, rebuiltRow.key(), &s.Rebuilt)
	}
	u := c.begin(tx)
	if s.StandDown != nil {
		self := *s.StandDown
		self.Closed, u.Synced = u.newestLogs(), false
		kv.Store(tx, supersededRow.key(), &self)
	}
	if self, superseded := loadFormer(tx); superseded && s.Resume {
		u.resume(self)
	}
	for _, setting := range s.Settings {
		u.append(record.Body{Setting: &setting})
	}
	u.finish()
}

// newestLogs returns the logs of this site that have grown last.
func (u *update) newestLogs() []record.Log {
	heads := loadHeads(u.tx)
	maps.DeleteFunc(heads, func(_ record.Log, head logHead) bool { return head.Site != u.Site })
	logs := slices.SortedFunc(maps.Keys(heads), func(a, b record.Log) int { return cmp.Compare(heads[b].Arrival, heads[a].Arrival) })
	return logs[:min(len(logs), maxClosed)]
}

// resume has the machines speak for the site again. They correct what others have said meanwhile.
func (u *update) resume(self Former) {
	u.tx.Delete(supersededRow.key())
	for k, v := range snapshotTable.key().all(u.tx) {
		if s := decodeStored(lastID(k), v); s.claim(u.Site).Listed != s.Listed {
			u.restate = append(u.restate, s.id)
		}
	}
	u.append(record.Body{Setting: &record.Setting{Topic: formerTopic, Key: self.Name(), Value: kv.Encode(self)}})
	u.acknowledge = true
}

func loadFormer(r kv.Reader) (Former, bool) { return kv.Load[Former](r, supersededRow.key()) }

// Superseded reports whether the site has been rebuilt on other machines than these.
func (c *Catalog) Superseded(r kv.Reader) bool {
	_, superseded := r.Get(supersededRow.key())
	return superseded
}

// MaySpeak refuses a request that only the site's present machines can serve.
func (c *Catalog) MaySpeak(r kv.Reader) error {
	if !c.Superseded(r) {
		return nil
	}
	return rpc.Errorf(rpc.Retired, "site %s has been rebuilt, and these are its old machines: use another site, and run `meshvault credential renew`", c.Site)
}

// StillNeeded reports whether superseded machines may have snapshots that no other site in contact lists.
func (c *Catalog) StillNeeded(r kv.Reader) bool {
	self, _ := loadFormer(r)
	said, _ := c.Setting(r, formerTopic, self.Name())
	return c.Replaying(r) || !slices.Equal(said.Value, kv.Encode(self))
}

func (c *Catalog) formers(r kv.Reader) []Former { return Decoded[Former](c, r, formerTopic) }

// Formers returns the superseded machines, of any site, that have snapshots which no other site in contact lists.
func (c *Catalog) Formers(r kv.Reader) []Former {
	return slices.DeleteFunc(c.formers(r), func(f Former) bool { return !f.Needed || len(f.Nodes) == 0 })
}

// Offers reports whether superseded machines have said that they hold a snapshot.
func (c *Catalog) Offers(r kv.Reader, f Former, id record.ID) bool {
	s, offered := c.Setting(r, leftoverTopic, leftoverKey(f.Name(), id))
	return offered && s.Site == f.Site
}
