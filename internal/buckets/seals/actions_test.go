package seals_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// action is one step of a history: something that a site does, and two numbers that choose how.
type action struct {
	name       string
	site, b, c int
}

func (w *world) step(a action) {
	w.now = w.now.Add(time.Second)
	if !slices.Contains(w.alive, a.site) {
		return
	}
	x, j := &w.sites[a.site], a.b%3
	linked, was := j != a.site && slices.Contains(w.alive, j) && !w.cut[a.site][j], x.ops
	switch a.name {
	case "seal":
		w.sealJournal(x)
	case "adopt":
		w.adopt(x)
	case "point":
		w.point(x)
	case "empty":
		w.empty(x)
	case "expire":
		w.expire(x)
	case "collect":
		w.note(x, "collects")
		w.collect(x)
	case "gossip", "fetch":
		if !linked {
			break
		}
		w.note(x, "hears %s", w.sites[j].name)
		w.gossip(x, j)
		if wanted := fetchable(x, &w.sites[j]); a.name == "fetch" && len(wanted) > 0 {
			w.fetch(x, &w.sites[j], wanted[a.c%2*a.c/2%len(wanted)]) // Half of them jump to the newest.
			if a.c%5 > 0 {
				w.adopt(x)
			}
		}
	case "cut":
		w.cut[a.site][j] = !w.cut[a.site][j]
		w.cut[j][a.site] = w.cut[a.site][j]
	case "elect":
		x.log = w.newLog()
	case "copy":
		w.note(x, "is copied")
		w.copies[a.site] = new(*x)
	case "rollback", "rebuild", "retire":
		w.wipe(a)
		was = nil
	case "program":
		w.program.step(w, a.b)
	case "move":
		w.note(x, "gets the host")
		w.program.site, w.program.plan = a.site, nil
	default:
		if x.head != nil && (a.site == 0 || !w.oneWriter) {
			w.request(x, a)
		}
	}
	w.require(was.within(x.ops), forwards)
	for _, i := range w.alive {
		if i == a.site || a.name == "program" {
			w.check(i)
			w.program.check(w, &w.sites[i])
		}
	}
}

func (w *world) wipe(a action) {
	x := &w.sites[a.site]
	switch {
	case w.wiped == w.mostWiped:
		return
	case a.name == "retire" && len(w.alive) == 3:
		w.alive = slices.Delete(w.alive, a.site, a.site+1)
	case a.name == "rebuild":
		*x = site{name: x.name, log: x.log}
	case a.name == "rollback" && w.copies[a.site] != nil:
		*x = *w.copies[a.site]
	default:
		return
	}
	w.note(x, "suffers a %s", a.name)
	w.reached[a.name]++
	w.wiped++
	w.behind[a.site] = true
	if w.without != newLogAfterRestart {
		x.log = w.newLog()
	}
}

// request is a client's request to a site.
func (w *world) request(x *site, a action) {
	key := fmt.Sprint("k", a.b%3)
	var v bucket.Version
	if all := w.nodes.Versions(x.state); len(all) > 0 {
		v = all[a.b%len(all)]
	}
	switch {
	case !x.state.Exists():
		w.note(x, "creates the bucket")
		w.apply(x, tree.Write{Number: x.number(), Create: w.clockAt(x)})
	case a.name == "put":
		w.put(x, key, fmt.Sprint(a.c%3))
	case a.name == "log":
		w.put(x, fmt.Sprint("w", w.tick()), "")
	case a.name == "years": // of elections, with a write after each
		for range 20 {
			x.log = w.newLog()
			w.change(x, bucket.SetVersioning{Versioning: bucket.Enabled})
		}
	case a.name == "delete" && a.c%4 == 0:
		w.change(x, bucket.Delete{Key: key})
	case a.name == "delete" && v.Key == "":
		w.change(x, bucket.RemoveBucket{})
		w.reached["bucket removed"]++
	case a.name == "delete":
		w.change(x, bucket.Delete{Key: v.Key, VersionID: v.PublicID()})
	case a.name == "lock" && a.c%4 == 3:
		w.change(x, bucket.SetLegalHold{Key: v.Key, VersionID: v.PublicID(), On: !v.Lock.LegalHold})
	case a.name == "lock":
		until := w.now.Add([]time.Duration{3 * time.Second, 10 * time.Second, 24 * time.Hour}[a.c%4]).UTC()
		w.change(x, bucket.SetRetention{Key: v.Key, VersionID: v.PublicID(), Retention: bucket.Retention{Mode: bucket.Compliance, Until: until}})
	case a.name == "lift":
		w.change(x, []bucket.Change{bucket.SetLegalHold{Key: v.Key, VersionID: v.PublicID()}, bucket.SetRetention{Key: v.Key, VersionID: v.PublicID()}}[a.c%2])
	case a.name == "configure":
		w.change(x, []bucket.Change{bucket.SetVersioning{Versioning: bucket.Enabled}, bucket.SetVersioning{Versioning: bucket.Suspended}, bucket.EnableLocking{}}[a.c%3])
	default:
		panic("no action " + a.name)
	}
}

// put writes an object whose ETag stands for its bytes.
func (w *world) put(x *site, key, body string) {
	added := w.change(x, bucket.Put{Key: key, Object: bucket.Object{Size: 1, ETag: body}}).Add
	w.require(added == nil || current(w.nodes.Versions(x.state))[key] == added.ID, linear)
}

func (w *world) change(x *site, c bucket.Change) tree.Write {
	stamp := bucket.Stamp{Time: w.clockAt(x), Write: fmt.Sprint(w.tick())}
	write, err := w.nodes.Decide(x.state, x.number(), stamp, c)
	if err != nil {
		return tree.Write{}
	}
	w.note(x, "takes %T%v as write %s", c, c, stamp.Write)
	w.deviateInWrite(x, &write, stamp)
	w.apply(x, write)
	return write
}

func (w *world) apply(x *site, write tree.Write) {
	applied := write
	if w.without == lockBeginsALife {
		applied.Relock = nil
	}
	x.state, x.journal = w.nodes.Apply(x.state, applied), append(slices.Clip(x.journal), write)
	if write.Add != nil {
		x.bytes = x.bytes.with(set[string]{write.Add.ID: true})
	}
	w.record(x, write)
}

// program is a backup program. It writes data, then an index that names it, and may then delete the old data.
type program struct {
	site int
	plan []func(x *site)
	// shifted says that another site's writes arrived between its reads and its writes, against which nothing is promised.
	shifted bool
}

// indexes returns the keys that each index names.
func indexes(versions []bucket.Version) map[string][]string {
	all := map[string][]string{}
	for _, v := range versions {
		if strings.HasPrefix(v.Key, "index") {
			all[v.Key] = strings.Fields(v.ETag)
		}
	}
	return all
}

func (p *program) step(w *world, choice int) {
	x := &w.sites[p.site]
	if len(p.plan) > 0 {
		next := p.plan[0]
		p.plan = p.plan[1:]
		next(x)
		return
	}
	old := indexes(w.nodes.Versions(x.state))
	used := slices.Concat(slices.Collect(maps.Values(old))...)
	slices.Sort(used)
	used = slices.Compact(used)
	data, index := fmt.Sprint("data", w.tick()), "index"
	if !w.rewritesIndex {
		index += data
	}
	put := func(key string, named ...string) {
		p.plan = append(p.plan, func(x *site) { w.put(x, key, strings.Join(named, " ")) })
	}
	put(data)
	if choice%2 == 1 {
		put(index, append(used, data)...)
		return
	}
	put(index, data)
	delete(old, index)
	for _, key := range append(slices.Sorted(maps.Keys(old)), used...) {
		p.plan = append(p.plan, func(x *site) { w.change(x, bucket.Delete{Key: key}) })
	}
}

// notice is called when a site has taken in another's seal.
func (p *program) notice(w *world, x *site, before tree.State) {
	own := func(s tree.State) map[string]string {
		ids := current(w.nodes.Versions(s))
		maps.DeleteFunc(ids, func(key, _ string) bool { return key[0] == 'w' })
		return ids
	}
	p.shifted = p.shifted || len(p.plan) > 0 && x == &w.sites[p.site] && !maps.Equal(own(before), own(x.state))
}

func (w *world) broken(s tree.State) bool {
	versions := w.nodes.Versions(s)
	ids := current(versions)
	for _, named := range indexes(versions) {
		if slices.ContainsFunc(named, func(key string) bool { return ids[key] == "" }) {
			return true
		}
	}
	return false
}

func (p *program) check(w *world, x *site) {
	if w.weights["program"] == 0 || !w.broken(x.state) {
		return
	}
	w.reached["broken"]++
	w.require(w.weights["move"] > 0, unusable)
	w.require(p.shifted || len(w.clashes) > 0, unreported)
	w.require(p.shifted || !w.broken(w.clashes[0].State) && !w.broken(w.clashes[1].State), "a side of the first clash is broken")
}
