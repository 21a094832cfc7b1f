package retention

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/trust"
)

const (
	// retirementTopic holds a retirement under the name of each retired host.
	retirementTopic = "retention/1/retired"
	// heardPrefix and a retirement's Key has the site's running time when it heard of that. It is no part of the catalog, so a rebuilt site counts anew.
	heardPrefix = "r1"
)

// Enrolment is what the register of credentials knows of a host's name.
type Enrolment struct {
	// Keys are those of all its credentials and bucket keys, and Valid says that one is not revoked.
	Keys  []trust.Fingerprint
	Valid bool
	// BucketKeys are those of Keys.
	BucketKeys map[trust.Fingerprint]BucketKey
	// Sites have issued them.
	Sites []string
	// ByAdmin says that an administrator has backed up under the name, which takes no credential.
	ByAdmin bool
	// Newest has the last snapshot of each of its datasets, if ByAdmin is set.
	Newest []record.Snapshot
}

// BucketKey is Given if an administrator made it. Otherwise the host asked for it, and it ends with the host's credential.
type BucketKey struct{ Given, Revoked bool }

// Register looks up an Enrolment.
type Register func(r kv.Reader, host string) Enrolment

// retirement is one host's part of a `host retire`.
type retirement struct {
	// Key is the same for all hosts of the call.
	Key     record.Key
	Date    time.Time
	Keep    time.Duration
	WithKit bool
	// Credentials are those that the host had, and Last has, by origin, the last of its snapshots that the site knew.
	Credentials []trust.Fingerprint
	Last        map[string]lastSnapshot
	// Imports spans the lives of the host's imports that the site knew. It is nil in a retirement from before format 7.
	Imports *record.Vector `cbor:",omitzero" format:"7"`
}

type lastSnapshot struct {
	Order     uint64
	Committed time.Time
}

// knew reports whether a snapshot was made before the retirement. A rebuilt site may repeat an Order, and a clock a date, so both must say so.
// Imports all have the same Order, so there the positions of its lives must agree with the date.
func (rt *retirement) knew(s *record.Snapshot, lives func() []record.Dot) bool {
	if s.Imported && rt.Imports != nil && !slices.ContainsFunc(lives(), rt.Imports.Has) {
		return false
	}
	last, some := rt.Last[s.Origin]
	return some && s.Order <= last.Order && !committed(s).After(last.Committed)
}

// hasNewKey reports whether the name has a key that the retirement did not know, and that matches. isBucketKey is false for a credential.
func (rt *retirement) hasNewKey(now Enrolment, match func(key BucketKey, isBucketKey bool) bool) bool {
	return slices.ContainsFunc(now.Keys, func(key trust.Fingerprint) bool {
		ofBucket, is := now.BucketKeys[key]
		return !slices.Contains(rt.Credentials, key) && match(ofBucket, is)
	})
}

// enrolledAgain reports whether the name has been given to a machine since.
func (rt *retirement) enrolledAgain(now Enrolment) bool {
	return rt.hasNewKey(now, func(_ BucketKey, isBucketKey bool) bool { return !isBucketKey })
}

// stands reports whether the name is still out of use. An administrator can use it without a credential, by a backup or a bucket key.
func (rt *retirement) stands(now Enrolment) bool {
	return !rt.enrolledAgain(now) && !rt.hasNewKey(now, func(key BucketKey, _ bool) bool { return key.Given && !key.Revoked }) &&
		!slices.ContainsFunc(now.Newest, func(s record.Snapshot) bool { return !s.Imported && !rt.knew(&s, nil) })
}

// covers reports whether a snapshot is the retired machine's. A restore point that a site has made since, or a backup
// at a site which had yet to hear of the retirement, is covered only while nobody else can have written its content.
func (rt *retirement) covers(s *record.Snapshot, lives func() []record.Dot, now Enrolment) bool {
	switch {
	case rt.knew(s, lives):
		return true
	case len(now.Keys) == 0 || s.Imported || rt.enrolledAgain(now):
		return false
	case s.OfBucket():
		return !rt.hasNewKey(now, func(key BucketKey, _ bool) bool { return key.Given })
	}
	return !now.ByAdmin
}

// shortens reports whether a host has a retirement that keeps its snapshots for longer.
func (rt *retirement) shortens(r kv.Reader, host string) bool {
	return slices.ContainsFunc(storedRetirements(r, host), func(old retirement) bool { return old.Keep > rt.Keep })
}

func decodeRetirements(values [][]byte) (all []retirement) {
	for _, value := range values {
		if rt := (retirement{}); kv.Unmarshal(value, &rt) == nil {
			all = append(all, rt)
		}
	}
	return all
}

func storedRetirements(r kv.Reader, host string) []retirement {
	return decodeRetirements(settings.ValuesOf(r, retirementTopic, host))
}

// Retired returns the hosts that have been retired, and when, unless their names are in use again.
func Retired(r kv.Reader, register Register) map[string]time.Time {
	hosts := map[string]time.Time{}
	for _, v := range settings.Assigned(r, retirementTopic) {
		now := register(r, v.Name)
		for _, rt := range decodeRetirements(v.Values) {
			if rt.stands(now) {
				hosts[v.Name] = later(hosts[v.Name], rt.Date)
			}
		}
	}
	return hosts
}

func heardKey(key record.Key) []byte { return append([]byte(heardPrefix), key[:]...) }

// retirementsOf returns the limits of a host's retirement, of which there are several if it was retired at sites that were apart.
func (p *planner) retirementsOf(r kv.Reader, host string) (all []limit, covers func(*record.Snapshot) bool) {
	describe := func(keep time.Duration) string {
		return "host retired, to be kept for " + config.Duration(keep).String()
	}
	if rt := p.retiring; rt != nil { // The planner's clocks have been put forward.
		return []limit{{label: describe(rt.Keep), length: rt.Keep, kit: rt.WithKit, date: p.now.Add(-rt.Keep), heard: p.elapsed - rt.Keep}},
			func(*record.Snapshot) bool { return true }
	}
	var retirements []retirement
	for _, c := range settings.VersionsOf(r, retirementTopic, host).Changes {
		var rt retirement
		if kv.Unmarshal(c.Value, &rt) != nil {
			continue
		}
		retirements = append(retirements, rt)
		heard, noted := kv.Load[time.Duration](r, heardKey(rt.Key))
		if !noted {
			heard = p.elapsed
		}
		all = append(all, limit{describe(rt.Keep), rt.Keep, rt.WithKit, rt.Date, heard, c.At})
	}
	var now Enrolment
	if len(all) > 0 && p.register != nil {
		now = p.register(r, host)
	}
	return all, func(s *record.Snapshot) bool {
		lives := func() []record.Dot { return catalog.LivesOf(r, s.ID()) }
		return slices.ContainsFunc(retirements, func(rt retirement) bool { return rt.covers(s, lives, now) })
	}
}

// retiring is the assignments of one call that retires hosts or lifts a limit, and the retirements that the site has now heard of.
type retiring struct {
	Assignments []settings.Assignment
	Heard       []record.Key
}

func retireCommand(c *catalog.Catalog) consensus.Command[retiring, rpc.Empty] {
	return consensus.Command[retiring, rpc.Empty]{Kind: "retention.retire", Format: 6, Apply: func(tx kv.Tx, _ consensus.Position, req *retiring) (*rpc.Empty, error) {
		for _, a := range req.Assignments {
			if err := settings.Assign(c.Log, tx, a); err != nil {
				return nil, err
			}
		}
		for _, key := range req.Heard {
			if _, noted := tx.Get(heardKey(key)); !noted {
				kv.Store(tx, heardKey(key), c.Trash.Elapsed(tx))
			}
		}
		return &rpc.Empty{}, nil
	}}
}

func (t *Retention) retire(ctx context.Context, req *api.RetireHostsRequest) (*rpc.Empty, error) {
	if err := checkKit(ctx, req.WithKit); err != nil {
		return nil, err
	}
	if n := len(req.Hosts); n == 0 || n > api.MaxRetiring {
		return nil, rpc.Errorf(rpc.Invalid, "retire from 1 to %d hosts at a time, not %d", api.MaxRetiring, n)
	}
	t.tick(ctx)
	try := gossip.TryOf(ctx)
	change := retiring{Heard: []record.Key{try.Key}}
	if err := t.config.Group.Read(ctx, func(r kv.Reader) error {
		var heard record.Vector
		if req.WithKit {
			heard = positionsOf(storedLifts(r))
		}
		var lifted []reach
		for _, host := range req.Hosts {
			rt, err := t.retirementOf(ctx, r, host, req.Retirement)
			if err == nil && !byKit(ctx) {
				if err = t.checkShortening(r, host, rt); rt.shortens(r, host) {
					lifted = append(lifted, reach{Host: host})
				}
			}
			if err != nil {
				return err
			}
			rt.Key = try.Key
			change.Assignments = append(change.Assignments, settings.Assignment{
				Topic: retirementTopic, Name: host, Value: kv.Encode(rt), Label: "the retirement of host " + host, Try: try, Heard: heard,
			})
		}
		change.Assignments = append(change.Assignments, notesOf(r, try, lifted)...)
		return checkLimit(r, req.Keep, req.WithKit)
	}); err != nil {
		return nil, err
	}
	// Each such record has a site look through its trash. One is enough, since this site gets them all at once, and nothing is freed without it.
	change.Assignments[len(change.Assignments)-1].Retains = true
	return retireCommand(t.config.Catalog).Propose(ctx, t.config.Group, &change)
}

func (t *Retention) retirementOf(ctx context.Context, r kv.Reader, host string, terms api.Retirement) (*retirement, error) {
	if err := trust.CheckName(host); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%w", err)
	}
	enrolled := t.config.Register(r, host)
	if enrolled.Valid {
		return nil, rpc.Errorf(rpc.Conflict, "host %s has a credential that is not revoked: run the command again", host)
	}
	rt := &retirement{Date: clock.Now().UTC(), Keep: terms.Keep, WithKit: terms.WithKit, Credentials: enrolled.Keys, Last: map[string]lastSnapshot{}}
	var imports []record.ID
	for e := range t.config.Catalog.Snapshots.Dataset(r, host, "") {
		if e.Snapshot.Imported {
			imports = append(imports, e.ID)
		}
		last := rt.Last[e.Snapshot.Origin]
		rt.Last[e.Snapshot.Origin] = lastSnapshot{max(last.Order, e.Snapshot.Order), later(last.Committed, committed(&e.Snapshot))}
	}
	if kv.Format(r) >= 7 { // A site that skips the field goes by the date, as before.
		rt.Imports = new(catalog.Spanning(catalog.LivesOf(r, imports...)))
	}
	sites := enrolled.Sites
	if len(sites) == 0 { // Only administrators back it up.
		sites = slices.Collect(maps.Keys(rt.Last))
	}
	caller := rpc.Caller(ctx)
	if caller.Role == trust.Admin && caller.Site != "" && slices.ContainsFunc(sites, func(site string) bool { return site != caller.Site }) {
		return nil, rpc.Errorf(rpc.Denied, "%s may not retire %s, which is another site's host; ask an administrator of the whole mesh", caller, host)
	}
	return rt, nil
}

// noteRetirements starts the site's count of time for the retirements that have arrived.
func (t *Retention) noteRetirements(ctx context.Context) error {
	var change retiring
	t.config.Group.Look(func(r kv.Reader) {
		for _, rt := range settings.InForce[retirement](r, retirementTopic) {
			if _, noted := r.Get(heardKey(rt.Key)); !noted && !slices.Contains(change.Heard, rt.Key) {
				change.Heard = append(change.Heard, rt.Key)
			}
		}
	})
	if len(change.Heard) == 0 {
		return nil
	}
	t.tick(ctx)
	_, err := retireCommand(t.config.Catalog).Propose(ctx, t.config.Group, &change)
	return err
}

// asIfRetired has a planner judge as on the day when a retirement that is made now runs out.
func (p *planner) asIfRetired(r kv.Reader, rt *api.Retirement) error {
	for _, pattern := range rt.Hosts {
		if err := glob.Check(pattern); err != nil {
			return rpc.Errorf(rpc.Invalid, "%w", err)
		}
	}
	p.retiring, p.now, p.elapsed = rt, p.now.Add(rt.Keep), p.elapsed+rt.Keep
	return checkLimit(r, rt.Keep, rt.WithKit)
}

// leavesOut reports whether the plan is for a retirement of other hosts.
func (p *planner) leavesOut(host string) bool {
	return p.retiring != nil && !slices.ContainsFunc(p.retiring.Hosts, func(pattern string) bool { return glob.Match(pattern, host) })
}

func byKit(ctx context.Context) bool { return rpc.Caller(ctx).Role == trust.Node }

// checkKit refuses a caller who only claims to have the recovery kit.
func checkKit(ctx context.Context, claimed bool) error {
	if claimed && !byKit(ctx) {
		return rpc.Errorf(rpc.Denied, "only the recovery kit can end snapshots that the floor needs")
	}
	return nil
}

// tick brings the site's running time up to date, which otherwise lags by up to a minute.
func (t *Retention) tick(ctx context.Context) {
	if t.config.Tick != nil {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		_ = t.config.Tick(ctx) // The lag can only keep a snapshot for longer.
	}
}
