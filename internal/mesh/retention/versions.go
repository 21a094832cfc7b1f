package retention

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// Of two assignments to a setting that were made apart, the catalog drops one. So each change of a
// policy is also kept under a key of its own, NAME/KEY, until a change that knows of it removes that.
const versionTopic = "policy-version"

// removal is the version that a removed policy has.
const removal = "removed"

// assignment sets a policy, or removes it if Value is empty.
type assignment struct {
	Name  string
	Value []byte
	Key   record.Key
}

func assignCommand(c *catalog.Catalog) consensus.Command[assignment, rpc.Empty] {
	return consensus.Change("retention.assign", func(tx kv.Tx, a *assignment) error {
		key, version := a.Name+"/"+a.Key.String(), a.Value
		if len(version) == 0 {
			version = []byte(removal)
		}
		known := slices.Collect(c.SettingsUnder(tx, versionTopic, a.Name+"/", ""))
		if err := c.Set(tx, versionTopic, key, version); err != nil {
			return err
		}
		for _, old := range slices.DeleteFunc(known, func(old catalog.Setting) bool { return old.Key == key }) {
			if err := c.Set(tx, versionTopic, old.Key, nil); err != nil {
				return err
			}
		}
		return c.Set(tx, policyTopic, a.Name, a.Value)
	})
}

func (t *Retention) assign(ctx context.Context, name string, value []byte) (*rpc.Empty, error) {
	return assignCommand(t.config.Catalog).Propose(ctx, t.config.Group, &assignment{name, value, record.NewKey()})
}

// versions are the different values that a policy has been given, of which none has replaced another.
type versions struct {
	name   string
	values [][]byte
}

// storedVersions returns those of each policy, in order of name.
func storedVersions(c *catalog.Catalog, r kv.Reader) (all []versions) {
	byName := map[string][][]byte{}
	for _, topic := range []string{policyTopic, versionTopic} {
		for setting := range c.Settings(r, topic) {
			name, _, _ := strings.Cut(setting.Key, "/")
			byName[name] = append(byName[name], setting.Value)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		slices.SortFunc(byName[name], bytes.Compare)
		all = append(all, versions{name, slices.CompactFunc(byName[name], bytes.Equal)})
	}
	return all
}

// covering returns the policies that cover a dataset. If the versions
// of one disagree on whether it does, there are none, and so all stays.
func (p *planner) covering(name catalog.DatasetName) []*policy {
	covering := slices.DeleteFunc(slices.Clone(p.policies), func(p *policy) bool { return !p.covers(name) })
	for _, one := range covering {
		if slices.Contains(p.removed, one.Name) ||
			slices.ContainsFunc(p.policies, func(other *policy) bool { return other.Name == one.Name && !other.covers(name) }) {
			return nil
		}
	}
	return covering
}
