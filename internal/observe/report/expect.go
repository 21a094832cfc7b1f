package report

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/trust"
)

const (
	expectTopic = "report/1/expect" // hosts/datasets -> api.Expectation
	// Every dataset is matched against every expectation, so they are bounded.
	maxExpectations = 500
	maxPattern      = 253
)

// expectations are in order of precedence.
type expectations []api.Expectation

func loadExpectations(r kv.Reader) expectations {
	all := settings.InForce[api.Expectation](r, expectTopic)
	slices.SortStableFunc(all, func(a, b api.Expectation) int {
		return cmp.Or(cmp.Compare(weight(b.Hosts), weight(a.Hosts)), cmp.Compare(weight(b.Datasets), weight(a.Datasets)),
			cmp.Compare(nameOf(a), nameOf(b)), cmp.Compare(leeway(a), leeway(b)))
	})
	return all
}

func nameOf(e api.Expectation) string { return e.Hosts + "/" + e.Datasets }

// leeway puts the strictest first, of the versions that sites gave an expectation while they were apart.
func leeway(e api.Expectation) time.Duration {
	if e.Never {
		return math.MaxInt64
	}
	return e.Within
}

// weight is the length of the shortest name that a pattern matches. It puts db-1 before db-1* and db-[!2].
func weight(pattern string) int {
	p, _ := glob.Compile(pattern) // Patterns are checked when they are set.
	length, open := p.Specificity()
	return (maxPattern+1)*length - min(open, maxPattern)
}

func (all expectations) of(host, dataset string) api.Expectation {
	for _, e := range all {
		if glob.Match(e.Hosts, host) && glob.Match(e.Datasets, dataset) {
			return e
		}
	}
	return api.Expectation{Within: api.DefaultLateAfter}
}

// neverSeen returns a row for each host that is enrolled or expected by name, and each dataset that is expected
// by name, unless seen has it. There a host is a name without a dataset. A pattern names nobody.
func (j *judge) neverSeen(seen map[catalog.DatasetName]bool) (rows []api.DatasetReport) {
	missing := map[catalog.DatasetName]bool{}
	for host := range j.enrolled {
		if name := (catalog.DatasetName{Host: host}); !seen[name] && !j.expected.of(host, "").Never {
			missing[name] = true
		}
	}
	for _, e := range j.expected {
		name := catalog.DatasetName{Host: e.Hosts}
		if seen[name] && trust.CheckName(e.Datasets) == nil {
			name.Dataset = e.Datasets
		}
		if !e.Never && !seen[name] && trust.CheckName(e.Hosts) == nil {
			missing[name] = true
		}
	}
	for name := range missing {
		if !j.revoked(name.Host) {
			rows = append(rows, api.DatasetReport{Host: name.Host, Dataset: name.Dataset, Findings: []api.Finding{api.NeverSeen}})
		}
	}
	return rows
}

// expecting sets or removes an expectation.
type expecting struct {
	api.Expectation
	settings.Try
}

func expectCommand(w ledger.Appender) consensus.Command[expecting, rpc.Empty] {
	return consensus.Change("report.expect", func(tx kv.Tx, e *expecting) error {
		for _, pattern := range []string{e.Hosts, e.Datasets} {
			if len(pattern) > maxPattern || glob.Check(pattern) != nil || strings.Contains(pattern, "/") {
				return rpc.Errorf(rpc.Invalid, "%.300q is not a name, or a pattern such as 'web-*'", pattern)
			}
		}
		name := nameOf(e.Expectation)
		a := settings.Assignment{Topic: expectTopic, Name: name, Label: "the expectation for " + name, Try: e.Try}
		switch {
		case e.Within < 0 || e.Within > 0 && e.Never:
			return rpc.Errorf(rpc.Invalid, "expect backups either within a time, or never")
		case e.Within == 0 && !e.Never:
			return settings.Assign(w, tx, a)
		case !settings.IsAssigned(tx, expectTopic, name) && len(loadExpectations(tx)) >= maxExpectations:
			return rpc.Errorf(rpc.Invalid, "there are %d expectations already; replace some with a pattern", maxExpectations)
		}
		a.Value = kv.Encode(e.Expectation)
		return settings.Assign(w, tx, a)
	})
}
