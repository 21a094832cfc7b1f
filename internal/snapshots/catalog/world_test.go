package catalog_test

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/version"
)

// world is a mesh of real catalogs and links, on tables in memory and a network
// that delays, reorders and loses messages. A seed decides everything.
type world struct {
	*rand.Rand
	without  catalog.Rule
	now      time.Time
	founders []record.Site
	sites    []*site
	messages []*message
	// cut holds the pairs whose first cannot call the second.
	cut map[[2]*site]bool
	// linger is how many times longer a request takes once its sender has given up.
	linger int

	oracle
	placing
	// reached counts the rare things that have happened.
	reached map[string]int
	trace   []string
}

type site struct {
	*catalog.Catalog
	member record.Site
	trash  time.Duration
	disk   *kv.Memory
	// copies are earlier states of disk, oldest first, starting with an empty one.
	copies []*kv.Memory
	links  map[*site]*gossip.Link
	// briefed holds each peer's log when summaries were last exchanged.
	briefed map[*site]record.Log
	// owed holds what each site listed, and by which record, when this one last started empty.
	owed map[*site]map[record.ID]record.Dot
	// backup is the one backup in progress, which pins its base.
	backup *backup
	// handovers are under way. They outlast restarts, as a command on its way to the log may.
	handovers []*handover
	// fetchingSince is the PlacementEpoch at which a rebuild began to fetch.
	fetchingSince *uint64
}

// message is an exchange on its way there, or with a reply, on its way back.
type message struct {
	from, to *site
	// link is nil once the sender has given up. The request may still arrive.
	link     *gossip.Link
	exchange *gossip.Exchange
	intake   *gossip.Intake
	reply    *gossip.Reply
}

// violation is the panic that ends a run.
type violation string

func (w *world) violate(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

func (w *world) note(s *site, what string, args ...any) {
	w.reached[what]++
	w.trace = append(w.trace, fmt.Sprintln(s.Site, what, args))
}

func siteKey(name string) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32s", name))
}

func memberOf(name string) record.Site {
	return record.Site{Name: name, Nodes: []string{name + ":1"}, Key: siteKey(name).Public().(ed25519.PublicKey)}
}

func newWorld(seed uint64, without catalog.Rule, founders ...string) *world {
	w := &world{
		Rand: rand.New(rand.NewPCG(seed, 0)), without: without, now: time.Unix(1e9, 0),
		cut: map[[2]*site]bool{}, oracle: newOracle(), placing: newPlacing(), reached: map[string]int{},
	}
	w.linger = 1 << w.IntN(7)
	for _, name := range founders {
		w.founders = append(w.founders, memberOf(name))
	}
	for _, name := range founders {
		w.addSite(name)
	}
	return w
}

func (w *world) addSite(name string) *site {
	s := &site{
		member: memberOf(name), trash: time.Duration(w.IntN(3)) * time.Second, disk: kv.NewMemory(), copies: []*kv.Memory{kv.NewMemory()},
	}
	pinned := func(_ kv.Reader, id record.ID) bool { return s.backup != nil && s.backup.base == id }
	s.Catalog = catalog.New(members.Mesh{Site: name, Founders: w.founders}, siteKey(name), pinned)
	s.Shrink(w.without)
	w.sites = append(w.sites, s)
	w.coldStart(s)
	return s
}

// coldStart restarts a site on the disk that it has. What it sent before stays on its way.
func (w *world) coldStart(s *site) {
	var nonce [16]byte
	binary.BigEndian.PutUint64(nonce[:], w.Uint64())
	s.backup = nil
	w.newLeader(s)
	if s.Mesh.Unintroduced(s.disk) != nil {
		s.owed, s.fetchingSince = map[*site]map[record.ID]record.Dot{}, nil
		for _, other := range w.sites {
			s.owed[other] = map[record.ID]record.Dot{}
			for e := range other.Snapshots.Visible(other.disk, "", "", nil) {
				s.owed[other][e.ID] = catalog.Claim(other.disk, other.Site, e.ID)
			}
		}
	}
	w.apply(s, func(tx kv.Tx) {
		kv.Store(tx, []byte(kv.FormatKey), version.Latest)
		kv.Store(tx, []byte("fu"), version.Latest) // for formats.BetweenSites
		s.Log.Open(tx, nonce)
		rebuild.Start(s.Mesh, s.Log, tx, rebuild.Beginning{Founders: s.Mesh.Unintroduced(tx)})
	})
}

// elect gives a site a new leader. The last may have left commands that were never committed, in a copy of its disk.
func (w *world) elect(s *site) {
	if w.IntN(4) == 0 {
		copied := s.disk.Clone()
		_ = settings.Set(s.Log, copied, "uncommitted", fmt.Sprint(w.IntN(3)), fmt.Append(nil, w.Uint64())) // It is a valid setting.
		s.Trash.Release(copied, s.Trash.Due(copied, s.trash), s.trash)
		s.copies = append(s.copies, copied)
	}
	w.newLeader(s)
	w.apply(s, func(tx kv.Tx) { s.Log.Continue(tx, w.Uint64()) })
}

func (w *world) newLeader(s *site) {
	s.links, s.briefed = map[*site]*gossip.Link{}, map[*site]record.Log{}
	for _, m := range w.messages {
		if m.from == s {
			m.link = nil
		}
		if m.to == s {
			m.intake = nil
		}
	}
}

// rollBack restarts a site on one of its earlier disks.
func (w *world) rollBack(s *site, to int) {
	w.note(s, "roll back", to)
	w.losesAll(s)
	knew := s.Mesh.Sites(s.disk)
	s.owed = nil
	for _, other := range w.sites {
		delete(other.owed, s)
	}
	s.disk, s.copies = s.copies[to].Clone(), s.copies[:to+1]
	for _, m := range knew {
		if !m.Retired && !s.counts(m.Name) {
			w.forgot[[2]string{s.Site, m.Name}] = true
		}
	}
	w.forgets(s, ledger.Vector(s.disk), s)
	w.coldStart(s)
}

// watched is a transaction that notes which snapshots are freed.
type watched struct {
	kv.Tx
	freed []record.ID
}

func (t *watched) Delete(key []byte) {
	if id, ok := catalog.Freeing(key); ok {
		t.freed = append(t.freed, id)
	}
	t.Tx.Delete(key)
}

// apply changes a site's state, and has the oracle judge whatever that frees.
func (w *world) apply(s *site, change func(kv.Tx)) {
	tx := &watched{Tx: s.disk}
	change(tx)
	for _, id := range tx.freed {
		w.note(s, "free", id.Short())
		w.lostCopies[id]++
		w.judgeFree(s, id)
	}
	if s.owed == nil {
		return
	}
	stage := rebuild.StatusOf(s.Mesh, s.disk).Stage
	if stage == rebuild.Fetching { // It answers for those that are members now.
		s.fetchingSince = cmp.Or(s.fetchingSince, new(catalog.PlacementEpoch(s.disk)))
		maps.DeleteFunc(s.owed, func(other *site, _ map[record.ID]record.Dot) bool { return !s.counts(other.Site) })
	}
	if stage == rebuild.Whole {
		w.judgeRebuilt(s)
		s.owed = nil
	}
}

// send lets a link say what it has to, and reports whether it had anything.
func (w *world) send(from, to *site) bool {
	if from == to || w.cut[[2]*site{from, to}] {
		return false
	}
	if from.links[to] == nil {
		from.links[to] = gossip.NewLink(from.Catalog.Site)
	}
	if log := ledger.Now(to.disk).Log; from.briefed[to] != log || w.IntN(8) == 0 {
		from.briefed[to] = log
		w.brief(to, from)
		w.brief(from, to)
	}
	x, _ := from.links[to].Next(from.disk, w.now)
	if x != nil {
		for _, step := range x.Request.Batch.Steps {
			w.reached["record sent"] += min(1, len(step.Record))
		}
		w.messages = append(w.messages, &message{from: from, to: to, link: from.links[to], exchange: x})
	}
	return x != nil
}

// brief has one site answer another's inquiry, as they do before they exchange records.
func (w *world) brief(from, to *site) {
	for q := new(rebuild.Inquire(to.Mesh, to.disk)); q != nil; {
		summary := rebuild.Summarize(from.Mesh, from.disk, *q)
		if summary != nil {
			w.apply(to, func(tx kv.Tx) { rebuild.Learn(to.Log, tx, summary) })
		}
		q = q.Continue(summary)
	}
}

// deliver moves a message one stage on. A request that is blocked waits if patient.
func (w *world) deliver(m *message, patient bool) {
	if m.reply == nil {
		if m.intake == nil {
			m.intake = gossip.NewIntake(m.to.Catalog.Mesh, m.exchange.Request.Batch)
		}
		problem := w.receive(m.to, m.intake)
		if problem == "" && patient && m.intake.Blocked() {
			return
		}
		m.reply = m.intake.Reply()
		if problem != "" {
			m.reply = &gossip.Reply{Problem: problem}
		}
		gossip.Answer(m.to.disk, &m.exchange.Request, m.reply)
		return
	}
	w.messages = slices.DeleteFunc(w.messages, func(other *message) bool { return other == m })
	if m.link == nil {
		return
	}
	if m.reply.Pulled != nil {
		w.reached["pull"]++
		m.reply.Problem = w.receive(m.from, gossip.NewIntake(m.from.Catalog.Mesh, *m.reply.Pulled))
	}
	m.link.Done(m.from.disk, w.now, m.exchange, m.reply)
}

func (w *world) receive(s *site, intake *gossip.Intake) (problem string) {
	if batch := intake.Next(s.disk); batch != nil {
		w.apply(s, func(tx kv.Tx) {
			if intake.Forgotten != nil {
				rebuild.Learn(s.Log, tx, intake.Forgotten)
			}
			if err := s.Log.Receive(tx, *batch); err != nil {
				problem = err.Error()
			}
			intake.Stored += len(batch.Steps)
		})
	}
	return problem
}

// timeOut makes the sender give up on a message, which is lost or else arrives late.
func (w *world) timeOut(m *message, lost bool) {
	if m.link != nil {
		m.link.Failed(m.exchange)
	}
	m.link = nil
	if lost {
		w.messages = slices.DeleteFunc(w.messages, func(other *message) bool { return other == m })
	}
}

// flush lets a moment pass, and runs one exchange on every link among the sites.
func (w *world) flush(sites ...*site) {
	w.now = w.now.Add(600 * time.Millisecond)
	for _, from := range sites {
		for _, to := range sites {
			if w.send(from, to) {
				m := w.messages[len(w.messages)-1]
				w.deliver(m, false)
				w.deliver(m, false)
			}
		}
	}
}

// settle runs the sites' links, and then work at each, until nothing has changed for a while.
func (w *world) settle(work func(*site), sites ...*site) {
	for round, quiet := 0, 0; quiet < 12; round++ {
		if round == 2000 {
			w.violate("the sites never fall quiet")
		}
		before := versions(sites)
		w.flush(sites...)
		for _, s := range sites {
			work(s)
		}
		quiet++
		if !maps.Equal(before, versions(sites)) {
			quiet = 0
		}
	}
}

func versions(sites []*site) map[*site]uint64 {
	all := map[*site]uint64{}
	for _, s := range sites {
		all[s] = ledger.Version(s.disk)
	}
	return all
}

// pick returns one of the items at random, or false if there are none.
func pick[T any](w *world, items []T) (item T, ok bool) {
	if len(items) == 0 {
		return item, false
	}
	return items[w.IntN(len(items))], true
}
