package usage

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/trust"
)

const (
	quotaTopic = "usage/1/quota" // name -> api.Quota
	// Every upload is matched against every pattern, so they are bounded.
	maxPatterns, maxPattern = 500, 253
	// leastQuota keeps a size that lacks its unit from stopping every backup.
	leastQuota = 1000
)

// quotas are by name. One that was changed at sites that were apart is there in each version.
type quotas []api.Quota

func loadQuotas(r kv.Reader) quotas {
	return settings.InForce[api.Quota](r, quotaTopic)
}

// of returns the quota that applies to a host, or nil.
func (all quotas) of(host string) (best *api.Quota) {
	var bestLength, bestOpen int
	for i, q := range all {
		for _, source := range q.Hosts {
			if !glob.Match(source, host) {
				continue
			}
			pattern, _ := glob.Compile(source) // It has just matched.
			length, open := pattern.Specificity()
			if best == nil || cmp.Or(length-bestLength, bestOpen-open, cmp.Compare(best.NightlyBytes, q.NightlyBytes)) > 0 {
				best, bestLength, bestOpen = &all[i], length, open
			}
		}
	}
	return best
}

// HasQuota reports whether a quota applies to a host.
func (s *Service) HasQuota(host string) (has bool) {
	s.Group.Look(func(r kv.Reader) { has = loadQuotas(r).of(host) != nil })
	return has
}

func checkQuota(q *api.Quota, others quotas) error {
	if err := trust.CheckName(q.Name); err != nil {
		return rpc.Errorf(rpc.Invalid, "quota: %w", err)
	}
	patterns := len(q.Hosts)
	for _, other := range others {
		patterns += len(other.Hosts)
	}
	switch {
	case len(q.Hosts) == 0:
		return rpc.Errorf(rpc.Invalid, "a quota needs a pattern of hosts, such as 'web-*'")
	case patterns > maxPatterns:
		return rpc.Errorf(rpc.Invalid, "the quotas would have %d patterns, and the limit is %d", patterns, maxPatterns)
	case q.NightlyBytes < leastQuota:
		return rpc.Errorf(rpc.Invalid, "a quota of %d bytes would refuse every backup: give a size with a unit, such as 20GiB", q.NightlyBytes)
	}
	for _, pattern := range q.Hosts {
		if len(pattern) > maxPattern || glob.Check(pattern) != nil || strings.Contains(pattern, "/") {
			return rpc.Errorf(rpc.Invalid, "%.300q is not a host's name, or a pattern such as 'web-*'", pattern)
		}
	}
	return nil
}

// quotaChange sets a quota.
type quotaChange struct {
	api.Quota
	settings.Try
}

func assignment(name string) settings.Assignment {
	return settings.Assignment{Topic: quotaTopic, Name: name, Label: "quota " + name}
}

func setCommand(w ledger.Appender) consensus.Command[quotaChange, rpc.Empty] {
	return consensus.Change("usage.quota", func(tx kv.Tx, q *quotaChange) error {
		others := slices.DeleteFunc(loadQuotas(tx), func(other api.Quota) bool { return other.Name == q.Name })
		if err := checkQuota(&q.Quota, others); err != nil {
			return err
		}
		a := assignment(q.Name)
		a.Value, a.Try = kv.Encode(q.Quota), q.Try
		return settings.Assign(w, tx, a)
	})
}

// Commands returns what the site's Raft group must know to apply.
func Commands(w ledger.Appender) []consensus.AnyCommand {
	return []consensus.AnyCommand{keepCommand, setCommand(w)}
}

func (s *Service) serveQuotas() {
	api.SetQuota.Handle(s.Mux, gossip.Changing(s.Gossip, gossip.WithCatalog(s.Gossip, func(ctx context.Context, q *api.Quota) (*rpc.Empty, error) {
		return setCommand(s.Catalog.Log).Propose(ctx, s.Group, &quotaChange{*q, gossip.TryOf(ctx)})
	})))
	api.RemoveQuota.Handle(s.Mux, gossip.Changing(s.Gossip, gossip.WithCatalog(s.Gossip, s.removeQuota)))
	api.ListQuotas.Handle(s.Mux, func(ctx context.Context, _ *rpc.Empty) (*[]api.Quota, error) {
		all := new([]api.Quota)
		return all, s.Group.Read(ctx, func(r kv.Reader) error {
			*all = loadQuotas(r)
			return nil
		})
	})
}

func (s *Service) removeQuota(ctx context.Context, req *api.QuotaName) (*rpc.Empty, error) {
	var exists bool
	s.Group.Look(func(r kv.Reader) { exists = settings.IsAssigned(r, quotaTopic, req.Name) })
	if !exists {
		return nil, rpc.Errorf(rpc.NotFound, "there is no quota %.80q: see `meshvault quota list`", req.Name)
	}
	return nil, s.Gossip.Assign(ctx, assignment(req.Name))
}
