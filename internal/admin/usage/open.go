package usage

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/wait"
)

var toldChanges = settings.Changes(toldHost, attemptsTopic)

// toldHost reads a key of attemptsTopic.
func toldHost(key string) (string, bool) { return key[:max(0, strings.LastIndex(key, "/"))], true }

// openAccounts has the hosts with an attempt that no snapshot in the catalog accounts for. By morning those are few.
type openAccounts struct {
	hosts map[string]bool
	// touched are the hosts that may have joined or left them.
	touched        map[string]bool
	datasets, told follow.Mark
}

// touchChanged adds to touched the hosts of which the catalog has news.
func (l *book) touchChanged(r kv.Reader) {
	datasets, allDatasets, datasetsMark := catalog.DatasetChanges.Since(r, l.open.datasets)
	hosts, allTold, toldMark := toldChanges.Since(r, l.open.told)
	l.open.datasets, l.open.told = datasetsMark, toldMark
	if allDatasets || allTold {
		hosts = slices.AppendSeq(slices.AppendSeq(keptHosts(r), maps.Keys(l.attempts)), settings.Subjects(r, attemptsTopic, toldHost))
	}
	for _, name := range datasets {
		l.open.touched[name.Host] = true
	}
	for _, host := range hosts {
		l.open.touched[host] = true
	}
}

// sortOut finds whether a touched host's account is open.
func (l *book) sortOut(r kv.Reader, host string) {
	delete(l.open.hosts, host)
	for _, a := range l.account(r, host) {
		if _, listed := l.Catalog.Snapshots.ByKey(r, a.ID.Key); !listed || l.isUnsavedHere(a) {
			l.open.hosts[host] = true
		}
	}
	delete(l.open.touched, host)
}

// openHosts returns the hosts with open accounts, in order.
func (l *book) openHosts(r kv.Reader) []string {
	l.touchChanged(r)
	for host := range l.open.touched {
		l.sortOut(r, host)
	}
	return slices.Sorted(maps.Keys(l.open.hosts))
}

// followAccounts leaves little for openHosts to do. It lets go of the book after a few hosts, since uploads wait for that.
func (l *book) followAccounts(ctx context.Context) {
	const few = 16
	for wait.Sleep(ctx, follow.Pause) {
		var touched []string
		_ = l.look(func(r kv.Reader) error {
			if l.touchChanged(r); len(l.open.touched) >= follow.Leeway {
				touched = slices.Sorted(maps.Keys(l.open.touched))
			}
			return nil
		})
		for some := range slices.Chunk(touched, few) {
			_ = l.look(func(r kv.Reader) error {
				for _, host := range some {
					l.sortOut(r, host)
				}
				return nil
			})
		}
	}
}
