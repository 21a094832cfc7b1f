package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/stripe"
	"github.com/meshvault/meshvault/internal/wait"
)

// The leader looks at the strays every sortEvery. A look that settles nothing is followed by a rest of sortRest times its length.
const sortEvery, sortRest = time.Second, 10

// Strays that are shelved are looked at every sortShelvedEvery, for patches whose bases have come from elsewhere.
const sortShelvedEvery = 10 * time.Minute

// ReadStrays returns a pack of the table that it has put together with the help of
// strays, or nil. The bytes are valid until loan ends.
func (s *Salvager) ReadStrays(ctx context.Context, loan *buffer.Loan, row *packtable.Pack) []byte {
	v := s.roster.View()
	// Strays that can't be had now are kept, and tried again.
	found, _ := listLoose(ctx, s.client, v.Where((*roster.Node).HasStrays), keeper.ListStrays, &keeper.StrayQuery{Pack: &row.ID})
	for _, p := range layouts(v, found[row.ID], row) {
		if shortfall(p) > 0 {
			continue
		}
		if whole, err := s.stripes.ReadPack(ctx, loan, p); err == nil {
			return whole
		}
	}
	return nil
}

// sortStraysForever has the leader release the strays that the site can do without, and store again what it may need of the rest.
func (s *Salvager) sortStraysForever(ctx context.Context, canRefetch func(context.Context) bool) {
	var fruitless time.Time // when the last look ended, if it found nothing to store
	for s.group.Rest(ctx, sortEvery) {
		if leader, ok := s.group.Leader(); !ok || leader.ID != s.group.Self().ID || !s.roster.View().HasStrays() {
			fruitless = time.Time{}
			continue
		}
		t, began := &sorting{Salvager: s, canRefetch: canRefetch, view: s.roster.View()}, time.Now()
		if time.Since(fruitless) < sortShelvedEvery && t.allStayShelved(ctx) {
			continue
		}
		fruitless = time.Time{}
		if err := t.run(ctx); err != nil && ctx.Err() == nil {
			s.log.Warn("can't tell yet whether some shards that the site does not know are needed", "error", err)
		} else if t.restored == 0 {
			fruitless = time.Now()
		}
		if t.restored > 0 {
			s.log.Warn("data is missing, so packs that the disks have and the site did not know were stored again", "packs", t.restored)
		}
		if t.released == 0 {
			wait.Sleep(ctx, min(sortRest*time.Since(began), time.Minute))
		}
	}
}

// sorting is one look at all the strays.
type sorting struct {
	*Salvager
	canRefetch func(context.Context) bool
	// view has as up only nodes whose losses the table has heard of.
	view               *roster.View
	restored, released int
	// baseless are strays of patches whose bases are missing. Those may be among the other strays.
	baseless []looseShard
	// tooFew are strays that make no pack, with no member left to wait for.
	tooFew []looseShard
}

func (t *sorting) allStayShelved(ctx context.Context) bool {
	cramped := slices.ContainsFunc(t.view.Where((*roster.Node).HasStrays), isCramped)
	return !t.view.HasNewStrays() && t.need() == lacks && (!cramped || !t.mayMakeRoom(ctx))
}

// mayMakeRoom reports whether the site knows all that it lacks, and can have that without the strays.
func (t *sorting) mayMakeRoom(ctx context.Context) bool {
	return t.need() != mayLack && t.canRefetch != nil && t.canRefetch(ctx)
}

func (t *sorting) run(ctx context.Context) (err error) {
	before := t.roster.Refresh(ctx)
	reviewed, err := t.health.review(ctx)
	if err == nil {
		_, err = t.group.Barrier(ctx)
	}
	if err != nil {
		return err
	}
	t.view = reviewed.view(before)
	kept := 0
	for bucket := range shard.Buckets {
		found, failure := listLoose(ctx, t.client, t.view.Where((*roster.Node).HasStrays), keeper.ListStrays, &keeper.StrayQuery{Bucket: bucket})
		if failure != nil {
			return failure
		}
		var needless []looseShard
		need := t.need()
		for _, strays := range found {
			done, failure := t.settle(ctx, strays, need)
			if err = cmp.Or(err, failure); done {
				needless = append(needless, strays...)
			} else {
				kept += len(strays)
			}
		}
		err = cmp.Or(err, t.release(ctx, needless))
	}
	if t.restored == 0 && kept == len(t.baseless)+len(t.tooFew) && t.awaited(t.baseless) == 0 {
		err = cmp.Or(err, t.shelve(ctx, t.baseless))
	}
	return cmp.Or(err, t.shelve(ctx, t.tooFew))
}

// shelve keeps strays that are of no use as things are, without anything waiting for them. A site that
// was rolled back does not know the nodes that were added since, and those may yet bring the rest.
// Only a node that is short of room drops them, and only for data that the site can fetch instead.
func (t *sorting) shelve(ctx context.Context, strays []looseShard) error {
	inTheWay := slices.DeleteFunc(slices.Clone(strays), func(l looseShard) bool { return !isInTheWay(l) })
	_, err := t.tell(ctx, keeper.ShelveStrays, strays)
	if len(inTheWay) == 0 || !t.mayMakeRoom(ctx) {
		return err
	}
	return cmp.Or(err, t.release(ctx, inTheWay))
}

// need says whether the site lacks data, which a pack that the table does not know may hold.
type need int

const (
	lacksNothing need = iota
	// mayLack: a pack can't be read, and has not been given up. The index may be waiting for it.
	mayLack
	lacks
)

func (t *sorting) need() need {
	n := lacksNothing
	t.group.Look(func(r kv.Reader) {
		if slices.ContainsFunc(packtable.Groups(r), func(g packtable.Group) bool { return t.view.ShapeSpares(g.Shape) < 0 }) {
			n = mayLack
		} else if packtable.HasRemains(r) {
			n = lacks
		}
	})
	return n
}

// settle reports whether the site is done with the strays of one pack.
func (t *sorting) settle(ctx context.Context, strays []looseShard, n need) (done bool, err error) {
	var row, remains *packtable.Pack
	id := strays[0].Name.Pack
	t.group.Look(func(r kv.Reader) { row, remains = packtable.ByID(r, id), packtable.RemainsOf(r, id) })
	newest := slices.MaxFunc(strays, func(a, b looseShard) int { return cmp.Compare(a.Name.Stamp, b.Name.Stamp) }).Name.Stamp
	switch {
	case row != nil && t.view.Spares(row) < 0:
		return false, nil // Repair reads them.
	case row != nil && slices.ContainsFunc(row.Shards, func(held packtable.Shard) bool { return held.Stamp >= newest }):
		return true, nil
	case row != nil: // They may have taken the place of the shards that the table names.
		_, err := t.stripes.ReadPack(keeper.InBackground(ctx), nil, row)
		return err == nil, err
	case n == lacks:
		return t.restoreStrays(keeper.InBackground(ctx), strays, remains)
	case n == mayLack || remains != nil:
		return false, nil
	}
	// A stamp from the future shows a rollback, whose damage a scrub may have yet to find.
	return newest <= t.group.Applied() || slices.ContainsFunc(strays, isInTheWay), nil
}

// restoreStrays stores the chunks of a pack that is not in the table.
func (t *sorting) restoreStrays(ctx context.Context, strays []looseShard, remains *packtable.Pack) (done bool, err error) {
	awaited, hope := t.awaited(strays), false
	for _, p := range layouts(t.view, strays, remains) {
		if short := shortfall(p); short > 0 || short == 0 && t.wouldCrowd(p) {
			hope = hope || short <= awaited
			continue
		}
		switch failure := t.restore(ctx, p); {
		case failure == nil:
			t.restored++
			return true, nil
		case errors.Is(failure, errBaseless):
			t.baseless = append(t.baseless, strays...)
			return false, nil
		case errors.Is(failure, stripe.ErrLost):
			hope = hope || awaited > 0
		default:
			err = failure
		}
	}
	if !hope && err == nil {
		t.tooFew = append(t.tooFew, strays...)
	}
	return false, err
}

// awaited counts the nodes that may yet show more strays. What has long been away is not waited for at the cost of room.
func (t *sorting) awaited(strays []looseShard) int {
	roomy := !slices.ContainsFunc(strays, isInTheWay)
	return len(t.view.Where(func(n *roster.Node) bool {
		return !n.Counts(0) && (roomy || !n.Gone) || n.Up && n.Report.Listing || roomy && slices.ContainsFunc(n.Report.Disks, isAway)
	}))
}

// wouldCrowd reports whether a node is short of room, and gets none back when the shards of p go.
func (t *sorting) wouldCrowd(p *packtable.Pack) bool {
	return slices.ContainsFunc(t.view.Nodes, func(n *roster.Node) bool { return isCramped(n) && !slices.Contains(p.Shape().Holders, n.ID) })
}

func isCramped(n *roster.Node) bool {
	return n.ReportsRoom() && !n.Report.Space.FitsBesideKept(PackSize)
}

func isInTheWay(l looseShard) bool { return isCramped(l.node) }

func (t *sorting) release(ctx context.Context, strays []looseShard) error {
	told, err := t.tell(ctx, keeper.ReleaseStrays, strays)
	t.released += told
	return err
}

// tell passes a verdict on strays to their nodes, and returns for how many it has.
func (t *sorting) tell(ctx context.Context, verdict rpc.Method[[]shard.Name, rpc.Empty], strays []looseShard) (told int, err error) {
	names := map[*roster.Node][]shard.Name{}
	for _, l := range strays {
		names[l.node] = append(names[l.node], l.Name)
	}
	for n, ofNode := range names {
		for part := range slices.Chunk(ofNode, commandBatch) {
			bound, cancel := n.Bind(ctx)
			_, failure := verdict.Call(bound, t.client, n.Addr, &part)
			cancel()
			if err = cmp.Or(err, failure); failure != nil {
				break
			}
			told += len(part)
		}
	}
	return told, err
}
