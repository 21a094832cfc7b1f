package drill

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// Placement is the operation that changes placement rules. It is in no list of operations, so that seeds keep their meaning.
const Placement = "placement"

// placers returns an actor for each site, which gives hosts other keepers there. So sites that are apart set rules that conflict.
func (w *workload) placers(kit string) (actors []actor) {
	for i := 0; i < len(w.sites) && len(w.sites) > 1 && w.does(Placement); i++ {
		rng := w.stream(placementStreams + i)
		actors = append(actors, actor{rng, 100 * time.Millisecond, time.Duration(len(w.sites)) * time.Second, func(ctx context.Context) error {
			t, flurry := pick(rng, slices.Concat(w.datasets, w.private)), 1+rng.IntN(3)
			w.writing.RLock()
			defer w.writing.RUnlock()
			for range flurry { // One change races with the drops that the last has begun.
				w.place(ctx, rng, checker.Event{Kind: checker.Place, Site: w.sites[i], Host: t.host}, kit)
				sleep(ctx, between(rng, 0, 2*time.Second))
			}
			return nil
		}})
	}
	return actors
}

// place sets or removes a host's rule. Unless copies may be lone, the first site stays a keeper of the first host, and so owes it all that it would without rules.
func (w *workload) place(ctx context.Context, rng *rand.Rand, e checker.Event, kit string) {
	host := e.Host
	if oneIn(rng, 8) {
		w.do(ctx, request{Event: e, args: []string{"placement", "remove", host, "--kit", kit}})
		return
	}
	sites := slices.Clone(w.sites)
	rng.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	copies := 2 // Faults that destroy a site's data count on another copy.
	if w.LoneCopies && !oneIn(rng, 3) {
		copies = 1
	}
	if e.Keepers, e.Keep = sites[:copies], 1+rng.IntN(2); host == w.datasets[0].host && !w.LoneCopies && !slices.Contains(e.Keepers, w.sites[0]) {
		e.Keepers[0] = w.sites[0]
	}
	slices.Sort(e.Keepers)
	w.do(ctx, request{Event: e, args: []string{
		"placement", "set", host, "--host", host, "--sites", strings.Join(e.Keepers, ","), "--recent", strconv.Itoa(e.Keep), "--kit", kit,
	}})
}

func (w *workload) listRules(ctx context.Context, site string) {
	if w.does(Placement) {
		w.do(ctx, request{
			Event: checker.Event{Kind: checker.ListRules, Site: site}, args: []string{"placement", "list"},
			parse: func(e *checker.Event, out proc.Result) error { return decode(out, &e.Rules) },
		})
	}
}

// listAnywhere returns what the first site lists and, if there may be placement rules, what only others do.
func (w *workload) listAnywhere(ctx context.Context) (all []checker.Snapshot) {
	for i, site := range w.sites {
		if i > 0 && !w.does(Placement) {
			break
		}
		for _, s := range w.list(ctx, site, "") {
			if i == 0 || !slices.ContainsFunc(all, func(other checker.Snapshot) bool { return other.ID == s.ID }) {
				all = append(all, s)
			}
		}
	}
	return all
}
