package usage

import (
	"context"
	"maps"
	"slices"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// The leader answers a charge only once the site's Raft log has the host's attempts, so the next leader has the same book.
// One command is under way at a time, and carries every host that has changed since the last.
const keptPrefix = "usage/book/" // host -> []keptAttempt

// keptAttempt is an attempt with what only its own site needs to know.
type keptAttempt struct {
	Attempt                                     *attempt
	Sent, Plain, Wire, Presumed, Repeated, Told uint64    `cbor:",omitempty"`
	Recent                                      []charged `cbor:",omitempty"`
}

// keptHost is a host's encoded attempts, which are empty if it has none.
type keptHost struct {
	Host     string
	Attempts []byte
}

var keepCommand = consensus.Change("usage/keep", func(tx kv.Tx, hosts *[]keptHost) error {
	for _, h := range *hosts {
		if key := []byte(keptPrefix + h.Host); len(h.Attempts) == 0 {
			tx.Delete(key)
		} else {
			tx.Set(key, h.Attempts)
		}
	}
	return nil
})

// isAllInCatalog reports whether the catalog says all that there is to know of an attempt, which then leaves the book.
// Otherwise every upload would look up each of a host's backups of the last day, and write it to the log again.
func (a *attempt) isAllInCatalog() bool {
	return a.Saved && !a.Objects && len(a.Took) == 0 && a.told == 0 && a.presumed == 0
}

// encodeKept includes the recent uploads, since those may fail with the leader and come again.
// The attempts that were active last share the room for them.
func encodeKept(all account) []byte {
	if len(all) == 0 {
		return nil
	}
	rows := make([]*keptAttempt, len(all))
	for i, a := range all {
		rows[i] = &keptAttempt{Attempt: a, Sent: a.sent, Plain: a.plain, Wire: a.wire, Presumed: a.presumed, Repeated: a.uploads.repeated, Told: a.told}
	}
	room := 2 * recentUploads
	for _, row := range slices.SortedStableFunc(slices.Values(rows), func(a, b *keptAttempt) int { return b.Attempt.Last.Compare(a.Attempt.Last) }) {
		recent := row.Attempt.uploads.recent
		row.Recent = recent[max(0, len(recent)-room):]
		room -= len(row.Recent)
	}
	return kv.Encode(rows)
}

// load returns a host's attempts as the last leader left them.
func (l *book) load(r kv.Reader, host string) (all account) {
	rows, _ := kv.Load[[]keptAttempt](r, []byte(keptPrefix+host))
	told := l.told(r, host, true)
	for _, row := range rows {
		a := row.Attempt
		a.sent, a.plain, a.wire, a.presumed, a.told = row.Sent, row.Plain, row.Wire, row.Presumed, row.Told
		a.uploads = uploads{recent: row.Recent, repeated: row.Repeated}
		if i := slices.IndexFunc(told, func(t *attempt) bool { return t.ID == a.ID }); i >= 0 { // It is told after it is kept.
			a.told = told[i].told
		}
		all = append(all, a)
	}
	return all.regain(told)
}

// regain adds what a site that was rebuilt or rolled back had told the others. That may come back at any time.
func (all account) regain(told account) account {
	for _, t := range told {
		switch i := slices.IndexFunc(all, func(a *attempt) bool { return a.ID == t.ID }); {
		case i < 0 && len(all) < maxAttempts: // A full account may have dropped it.
			all = append(all, t)
		case i >= 0 && t.Objects && t.total() > all[i].total():
			all[i] = t
		}
	}
	return all
}

func keptHosts(r kv.Reader) (hosts []string) {
	for key := range kv.Prefix(r, []byte(keptPrefix)) {
		hosts = append(hosts, string(key[len(keptPrefix):]))
	}
	return hosts
}

// keep returns once the log has the hosts' attempts as they are now.
func (l *book) keep(ctx context.Context, hosts ...string) error {
	l.mu.Lock()
	l.changes++
	change := l.changes
	for _, host := range hosts {
		l.unkept[host] = change
	}
	l.mu.Unlock()
	select {
	case l.keeping <- struct{}{}:
		defer func() { <-l.keeping }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if l.kept >= change {
		return nil
	}
	var rows []keptHost
	_ = l.look(func(r kv.Reader) error {
		change = l.changes
		for _, host := range slices.Sorted(maps.Keys(l.unkept)) {
			rows = append(rows, keptHost{host, encodeKept(l.own(r, host))})
		}
		return nil
	})
	if err := l.propose(rows); err != nil {
		return rpc.Errorf(rpc.Unavailable, "counting the backup: %w", err)
	}
	l.kept = change
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.unkept, func(_ string, last uint64) bool { return last <= change })
	return nil
}

// dropKept takes the hosts out of the log that have no attempt left, and at the next sweep out of the book.
func (l *book) dropKept(ctx context.Context) {
	var hosts, over []string
	l.Group.Look(func(r kv.Reader) { hosts = keptHosts(r) })
	l.mu.Lock()
	hosts = slices.AppendSeq(hosts, maps.Keys(l.attempts))
	l.mu.Unlock()
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) { // Uploads wait for the book, so it is locked for one host at a time.
		_ = l.look(func(r kv.Reader) error {
			if len(l.own(r, host)) > 0 {
				return nil
			}
			if _, kept := r.Get([]byte(keptPrefix + host)); kept {
				over = append(over, host)
			} else {
				delete(l.attempts, host)
			}
			return nil
		})
	}
	if len(over) > 0 {
		_ = l.keep(ctx, over...) // The next sweep tries again.
	}
}
