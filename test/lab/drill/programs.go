package drill

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/lab/s3load"
)

// Buckets is the operation that runs backup programs on buckets. It runs only when named, and only on real processes.
const Buckets = "buckets"

// mostLocks bounds what stays in a repository for good.
const mostLocks = 60

type repositories []*repository

// openRepositories returns none unless the drill has buckets.
func (w *workload) openRepositories(ctx context.Context, m *mesh.Mesh) (repositories, error) {
	if !w.does(Buckets) {
		return nil, nil
	}
	doors, err := openDoors(ctx, m)
	return repositories{
		{workload: w, doors: doors, name: "plain"},
		{workload: w, doors: doors, name: "locking", locking: true},
		{workload: w, doors: doors, name: "thinned", locking: true, thinned: true},
	}, err
}

// openDoors returns the door of each site, with a new key.
func openDoors(ctx context.Context, m *mesh.Mesh) (map[string]*door, error) {
	var key s3load.Key
	if err := m.Sites[0].Ask(ctx, &key, "bucket", "key", "--host", repositoryHost); err != nil {
		return nil, err
	}
	doors := map[string]*door{}
	for _, site := range m.Sites {
		d := &door{Client: s3load.NewClient(key, "", bucketPatience, func(ctx context.Context, network, address string) (c net.Conn, err error) {
			err = site.Place.Do(func() error {
				c, err = new(net.Dialer).DialContext(ctx, network, address)
				return err
			})
			return c, err
		})}
		for _, node := range site.Nodes {
			d.nodes = append(d.nodes, "https://"+node.Address)
		}
		doors[site.Name] = d
		context.AfterFunc(ctx, d.Close)
	}
	return doors, nil
}

func (all repositories) actors() (actors []actor) {
	for _, r := range all {
		add := func(maxGap time.Duration, move func(context.Context, *rand.Rand)) {
			rng := r.stream(repositoryStreams + len(actors))
			actors = append(actors, actor{rng, maxGap / 10, maxGap, func(ctx context.Context) error {
				r.writing.RLock()
				defer r.writing.RUnlock()
				move(ctx, rand.New(rand.NewPCG(rng.Uint64(), 0))) // A move depends on replies, so it must not draw from the actor's own stream.
				return nil
			}})
		}
		for i := range 2 {
			p := &program{repository: r, folder: fmt.Sprint("program-", i, "/"), site: r.sites[len(actors)%len(r.sites)]}
			add(time.Duration(1+3*i)*time.Second, p.backUp)
		}
		for _, site := range r.sites {
			add(time.Second, func(ctx context.Context, rng *rand.Rand) { r.inspect(ctx, rng, site) })
		}
		if r.thinned {
			add(3*time.Second, func(ctx context.Context, rng *rand.Rand) { r.forgetPoints(ctx, pick(rng, r.sites)) })
		}
	}
	return actors
}

// program backs up into one folder of a repository. It moves to another site when a write fails, and at times for no reason.
type program struct {
	*repository
	folder, site string
	written      int
	// needed are the ETags of the last few backups.
	needed []string
}

// backUp writes data and then an index, and then prunes.
func (p *program) backUp(ctx context.Context, rng *rand.Rand) {
	const kept = 10
	for left := 1 + rng.IntN(3); left >= 0; left-- {
		p.written++
		key, data := p.folder+"index", fmt.Append(nil, p.name, p.folder, p.written)
		if left > 0 { // Its chunks come again and again, and so may be garbage that collection is about to free.
			size := pick(rng, []int{100, 100, 3000, 3000, 3000, 50_000, 50_000, 400_000})
			if oneIn(rng, 40) {
				size += partSize
			}
			key, data = fmt.Sprint(p.folder, "data/", p.written), append(noise(p.stream(objectStreams+p.written/20+rng.IntN(4)), size), data...)
		}
		e := p.put(ctx, p.site, key, data, len(data) > partSize || oneIn(rng, 5))
		if !e.OK() {
			p.site = pick(rng, p.sites)
			return
		}
		p.needed = append(p.needed[max(0, len(p.needed)-kept):], e.Object.ETag)
	}
	for _, o := range p.listObjects(ctx, p.site).Objects {
		if strings.HasPrefix(o.Key, p.folder) && !slices.Contains(p.needed, o.ETag) && p.mayDelete(o) {
			p.remove(ctx, p.site, o)
		}
	}
	p.listObjects(ctx, p.site)
	if oneIn(rng, 8) {
		p.site = pick(rng, p.sites)
	}
}

func isIndex(o checker.Object) bool { return strings.HasSuffix(o.Key, "index") }

// mayDelete reports whether a delete can name that object and no other.
func (r *repository) mayDelete(o checker.Object) bool { return r.locking || !isIndex(o) }

// inspect lists the repository at a site and reads an object. It may lock an index, which another site may be pruning.
func (r *repository) inspect(ctx context.Context, rng *rand.Rand, site string) {
	listed := r.listObjects(ctx, site).Objects
	if len(listed) == 0 {
		return
	}
	o := pick(rng, listed)
	r.get(ctx, site, r.name, "", o)
	if due := mostLocks * r.history.Now() / r.Duration; r.locking && isIndex(o) && r.locks.Load() < int32(due) {
		r.locks.Add(1)
		r.lock(ctx, rng, site, o)
	}
}

type restorePoint struct {
	ID    string
	Clash bool
}

// operate runs an operator's command, and decodes its output into reply unless that is nil.
func (r *repository) operate(ctx context.Context, site string, reply any, args ...string) checker.Event {
	req := request{Event: checker.Event{Kind: checker.Advice, Site: site, Target: strings.Join(args[:2], " ")}, args: args}
	if reply != nil {
		req.parse = func(_ *checker.Event, out proc.Result) error { return decode(out, reply) }
	}
	return r.do(ctx, req)
}

// forgetPoints forgets all restore points but the newest.
func (r *repository) forgetPoints(ctx context.Context, site string) {
	var points []restorePoint
	r.operate(ctx, site, &points, "bucket", "points", r.name, "--host", repositoryHost)
	if len(points) < 2 {
		return
	}
	r.operate(ctx, site, nil, "bucket", "dismiss", r.name, "--host", repositoryHost)
	args := []string{"forget"}
	for _, p := range points[:len(points)-1] {
		args = append(args, p.ID)
	}
	r.operate(ctx, site, nil, args...)
}

// empty deletes what it can. It also aborts the uploads that faults have broken off, whose parts a site keeps for a week.
func (r *repository) empty(ctx context.Context, site string) {
	for _, at := range r.sites {
		r.insist(checker.Event{Kind: checker.Advice, Site: at, Target: "abort uploads"}, r.name, func(x *exchange, _ *checker.Event) {
			var open struct {
				Upload []struct {
					Key string
					ID  string `xml:"UploadId"`
				}
			}
			x.do(ctx, http.MethodGet, "?uploads", nil, &open)
			for _, u := range open.Upload {
				x.do(ctx, http.MethodDelete, u.Key+"?uploadId="+u.ID, nil, nil)
			}
		})
	}
	for _, o := range r.listObjects(ctx, site).Objects {
		if r.mayDelete(o) {
			r.remove(ctx, site, o)
		}
	}
}

// verify waits for the sites to agree. Each then reads all that the repository has, and all that its restore points have.
func (r *repository) verify(ctx context.Context) {
	r.say("reading bucket %s at every site", r.name)
	rest := checker.Event{Kind: checker.Rest, Bucket: r.name}
	r.history.Begin(&rest)
	r.eventually(ctx, func() bool {
		first := r.listObjects(ctx, r.sites[0])
		counts := map[int]bool{}
		return !slices.ContainsFunc(r.sites, func(site string) bool {
			var points []restorePoint
			r.operate(ctx, site, &points, "snapshots", "--host", repositoryHost, "--dataset", r.name+"+points")
			counts[len(points)] = true
			e := r.listObjects(ctx, site)
			return !e.OK() || !slices.Equal(e.Objects, first.Objects) || len(counts) > 1
		})
	})
	each(r.sites, func(site string) {
		inParallel(r.listObjects(ctx, site).Objects, func(o checker.Object) { r.get(ctx, site, r.name, "", o) })
		if !r.thinned {
			r.readPoints(ctx, site)
		}
	})
	if ctx.Err() == nil {
		r.history.End(&rest)
	}
}

func (r *repository) readPoints(ctx context.Context, site string) {
	var points []restorePoint
	if e := r.operate(ctx, site, &points, "bucket", "points", r.name, "--host", repositoryHost, "--make"); len(points) == 0 {
		r.attempt(checker.Event{Kind: checker.OpenPoint, Site: site}, r.name, func(x *exchange, _ *checker.Event) { x.err = fmt.Errorf("there is none: %s", e.Error) })
	}
	inPoint, inClash := map[string]bool{}, map[string]bool{}
	for _, p := range points {
		r.readPoint(ctx, checker.Event{Kind: checker.OpenPoint, Site: site, Target: p.ID}, inPoint)
		if p.Clash {
			r.readPoint(ctx, checker.Event{Kind: checker.OpenClash, Site: site, Target: p.ID}, inClash)
		}
	}
}

// readPoint opens a restore point, and reads the objects whose ETags are not yet in seen.
func (r *repository) readPoint(ctx context.Context, e checker.Event, seen map[string]bool) {
	as := r.name + "-then"
	opening := r.operate(ctx, e.Site, nil, "bucket", "open", e.Target, "--as", as, fmt.Sprint("--removed=", e.Kind == checker.OpenPoint))
	e = r.insist(e, as, func(x *exchange, e *checker.Event) {
		if !opening.OK() {
			x.err = fmt.Errorf("bucket open: %s", opening.Error)
		}
		listed, _ := x.versions(ctx)
		e.Objects = slices.DeleteFunc(listed, func(o checker.Object) bool { return seen[o.ETag] })
	})
	for _, o := range e.Objects {
		seen[o.ETag] = true
		r.get(ctx, e.Site, as, e.Target, o)
	}
	r.insist(checker.Event{Kind: checker.Advice, Site: e.Site, Target: "close " + as}, as, func(x *exchange, _ *checker.Event) { x.do(ctx, http.MethodDelete, "", nil, nil) })
}
