package machines

import (
	"encoding/hex"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// Machines that are superseded can still sign for their site. They say nothing more of what
// the site holds, has seen or has released, and only offer the snapshots that they have.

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
	// Lineage and Installation are those that it had when it stood down. Up to the third release they were not recorded.
	Lineage      uint64 `cbor:",omitempty"`
	Installation int64  `cbor:"Rebuilt,omitempty"`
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

func loadFormer(r kv.Reader) (Former, bool) { return kv.Load[Former](r, table.SupersededRow.Key()) }

// StillNeeded reports whether superseded machines may have snapshots that no other site in contact lists.
func StillNeeded(r kv.Reader) bool {
	self, _ := loadFormer(r)
	said, _ := settings.Get(r, formerTopic, self.Name())
	return rebuild.IsReplaying(r) || !slices.Equal(said.Value, kv.Encode(self))
}

func formers(r kv.Reader) []Former { return settings.Decoded[Former](r, formerTopic) }

// Formers returns the superseded machines, of any site, that have snapshots which no other site in contact lists.
func Formers(r kv.Reader) []Former {
	return slices.DeleteFunc(formers(r), func(f Former) bool { return !f.Needed || len(f.Nodes) == 0 })
}

// Offers reports whether superseded machines have said that they hold a snapshot.
func Offers(r kv.Reader, f Former, id record.ID) bool {
	s, offered := settings.Get(r, leftoverTopic, leftoverKey(f.Name(), id))
	return offered && s.Site == f.Site
}

// Offered yields every snapshot for which Offers may hold.
func Offered(r kv.Reader, f Former) iter.Seq[record.ID] {
	return func(yield func(record.ID) bool) {
		for s := range settings.Under(r, leftoverTopic, f.Name()+"/", "") {
			if id, _ := hex.DecodeString(s.Key[len(f.Name())+1:]); len(id) == len(record.ID{}) && !yield(record.ID(id)) {
				return
			}
		}
	}
}

// Routes returns the addresses at which to call superseded machines: those that their site does not use now.
func Routes(r kv.Reader, f Former) []string {
	announced, _ := settings.Get(r, members.NodesTopic, f.Site)
	taken := strings.Fields(string(announced.Value))
	return slices.DeleteFunc(slices.Clone(f.Nodes), func(addr string) bool { return slices.Contains(taken, addr) })
}

func (f Former) setting() record.Setting {
	return record.Setting{Topic: formerTopic, Key: f.Name(), Value: kv.Encode(f)}
}

// Offer returns what superseded machines have yet to record of the snapshots that only they have, or nil.
// It names at most limit snapshots.
func Offer(r kv.Reader, onlyHere iter.Seq[record.ID], limit int) *Succession {
	self, _ := loadFormer(r)
	var next Succession
	for id := range onlyHere {
		self.Needed = true
		if len(next.Settings) == limit {
			break
		}
		key := leftoverKey(self.Name(), id)
		if _, offered := settings.Get(r, leftoverTopic, key); !offered {
			next.Settings = append(next.Settings, record.Setting{Topic: leftoverTopic, Key: key, Value: []byte{1}})
		}
	}
	if said, _ := settings.Get(r, formerTopic, self.Name()); !slices.Equal(said.Value, kv.Encode(self)) {
		next.Settings = append(next.Settings, self.setting())
	}
	if len(next.Settings) == 0 {
		return nil
	}
	return &next
}
