package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/meshvault/meshvault/test/lab/drill"
)

// profile is a family of worlds. All but the first turn one part of the system up and leave
// out what does not bear on it, so that a rare order of events comes often and costs little.
// Each seed takes only some of its profile's faults, since one that is always there hides
// the others' rare outcomes.
type profile struct {
	name string
	// share is how many seeds it gets, of the sum of all. Those of small worlds get more.
	share  int
	choose func(d dice, p *Plan)
}

func profiles() []profile {
	return []profile{
		{"everything", 3, everything},
		{"collection", 20, collection},
		{"leadership", 6, leadership},
		{"storage", 5, storage},
		{"expiry", 7, expiry},
		{"membership", 5, membership},
		{"transfers", 2, transfers},
		{"damage", 2, damage},
		{"buckets", 0, buckets}, // Only --world chooses it, so that the other seeds keep their worlds.
		{"bucket-loss", 0, bucketLoss},
		{"two-down", 0, twoDown},
		{"archives", 0, archives},
		{"queue", 0, queue},
		{"grey", 0, grey},
		{"parity", 0, parity},
		{"latecomers", 0, latecomers},
		{"reliance", 0, reliance},
		{"bad-shards", 0, badShards},
		{"flash", 0, flash},
		{"stranded", 0, stranded},
		{"power", 0, power},
		{"locks", 0, locks},
		{"failures", 0, failures},
		{"agents", 0, agents},
		{"images", 0, images},
		{"forks", 0, forks},
		{"successors", 0, successors},
		{"backlog", 0, backlog},
		{"placement", 0, placement},
		{"handovers", 0, handovers},
	}
}

// Profiles names the families of worlds.
func Profiles() (names []string) {
	for _, p := range profiles() {
		names = append(names, p.name)
	}
	return names
}

// dice make a seed's choices.
type dice struct{ *rand.Rand }

func pick[T any](d dice, from ...T) T { return from[d.IntN(len(from))] }

// some keeps each name with a chance. One that is kept twice is used twice as often.
func (d dice) some(percent int, names ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(string) bool { return d.IntN(100) >= percent })
}

func (d dice) profile() string {
	var deck []string
	for _, p := range profiles() {
		deck = append(deck, slices.Repeat([]string{p.name}, p.share)...)
	}
	return pick(d, deck...)
}

// trash deals three sites trash periods. Often one can still undelete what the others have long released.
func (d dice) trash() (periods []time.Duration) {
	for range 3 {
		periods = append(periods, pick(d, 0, 0, time.Second, time.Second, 3*time.Second))
	}
	if d.IntN(2) == 0 {
		periods[d.IntN(3)] = 20 * time.Second
	}
	return periods
}

// archives exports snapshots while sites free them.
func archives(d dice, p *Plan) {
	everything(d, p)
	p.Operations = append(p.Operations, drill.Archives)
}

func everything(d dice, p *Plan) {
	p.Sites, p.Nodes, p.Hosts = pick(d, 1, 1, 1, 2, 2, 2, 3, 3), pick(d, 3, 3, 3, 3, 4, 6), pick(d, 1, 1, 2)
	if p.Sites > 1 && d.IntN(4) > 0 {
		p.Nodes = 3
	}
	p.Disks, p.Racks, p.Focus = pick(d, 0, 0, 1, 2, 3), pick(d, 0, 3), d.some(10, activities...)
	p.Slowness = pick(d, 1, 2, 4) + p.Sites*p.Nodes/3 // so that a large mesh costs not much more
	// Without forget and gc nothing is ever freed.
	p.Operations = slices.Concat(d.some(80, drill.Operations()...), d.some(30, drill.OptInOperations()...), []string{"forget", "gc"})
	p.Faults = d.some(pick(d, 10, 20, 35), slices.DeleteFunc(p.possibleFaults(), func(name string) bool { return name == drill.KillSpares || name == drill.StrandFlash })...)
	// A disturbance excuses failed requests, so some runs have none.
	p.Disturbances = d.some(pick(d, 0, 20, 20, 50), namesOf(new(hardware).commonDisturbances())...)
}

// small starts a plan with little data, and few checks but the invariants.
func small(d dice, p *Plan, sites int) {
	p.Sites, p.Nodes, p.Small, p.Unaudited = sites, 3, true, true
	p.Slowness, p.Disturbers = sites*pick(d, 1, 2), pick(d, 1, 1, 2, 3)
	p.OldestCopy, p.KeepLast = pick(d, 5*time.Second, 15*time.Second), pick(d, 1, 1, 2)
}

// collection has packs condemned, copied and dropped all the time, under backups and changing leaders.
func collection(d dice, p *Plan) {
	small(d, p, pick(d, 1, 1, 1, 1, 1, 1, 1, 2))
	p.Trash = []time.Duration{pick(d, 0, 0, time.Second)}
	p.Focus = pick(d, []string{"collect"}, []string{"collect"}, []string{"front", "replicate"})
	p.Operations = slices.Concat(d.some(10, "revive"), d.some(25, "restore"), []string{"rotate", "forget", "gc"})
	p.Moves = []string{"restore", "forget", "status"}
	p.Faults = d.some(8, "kill", "power-cut", "rot", "fill-site", "empty-disk")
	p.Disturbances = append(d.some(25, "overtake", "lag", "revoke-pins", "revoke-pins", "pause-host", "starve", "cut-site", "late-messages"), "overtake")
}

// queue has condemned packs wait for paused backups, while their garbage is stored again and packs are lost.
func queue(d dice, p *Plan) {
	damage(d, p)
	p.Trash, p.Slowness = []time.Duration{0}, 1
	p.Operations, p.Disturbances = []string{"revive", "forget", "gc"}, []string{"pause-host"}
}

// latecomers has each site hear of snapshots that need the garbage which it is about to drop.
func latecomers(d dice, p *Plan) {
	small(d, p, 2)
	p.Trash, p.Slowness, p.Hosts, p.Disturbers = []time.Duration{0}, 1, 1, 2
	p.Focus = []string{"collect"}
	p.Operations, p.Moves = []string{"revive", "revive-elsewhere", "forget", "gc"}, []string{"status"}
	p.Faults, p.Disturbances = d.some(10, "kill", "fill-site"), append(d.some(40, "pause-host", "late-messages", "overtake", "starve"), "lag", "keep-pending")
}

// backlog has sites fall behind by far more snapshots than their leaders hold at once, while those are forgotten and leaders change.
func backlog(d dice, p *Plan) {
	small(d, p, pick(d, 2, 2, 3))
	p.Window, p.Hosts, p.Slowness, p.Disturbers = pick(d, 1, 1, 2), 2, 2, 2
	p.Trash, p.Focus = d.trash(), []string{"replicate"}
	p.Operations, p.Moves = append(d.some(50, "forget", "undelete", "gc", "move"), "restore"), []string{"status"}
	p.Faults = append(d.some(25, "kill", "roll-back", "destroy-site"), "cut")
	p.Disturbances = append(d.some(50, "overtake", "crash", "lag", "keep-pending"), "cut-site")
}

// reliance has backups reuse garbage and stand still, while collections pass them and nodes are away.
func reliance(d dice, p *Plan) {
	small(d, p, 1)
	p.Nodes, p.Trash, p.Slowness, p.Disturbers = pick(d, 3, 4), []time.Duration{0}, 1, 2
	p.Focus = []string{"front"}
	p.Operations, p.Moves = []string{"revive", "rotate", "forget", "gc"}, []string{"status"}
	p.Faults, p.Disturbances = d.some(50, "kill"), append(d.some(40, "pause-host", "freeze", "crash", "late-messages", "late-reliance"), "lag")
}

// flash has sites lose every data folder, while they confirm, hold, forget and collect.
func flash(d dice, p *Plan) {
	small(d, p, pick(d, 1, 1, 2))
	p.Disks, p.Trash, p.Focus = 2, d.trash(), d.some(40, "collect", "keeper", "front", "replicate")
	if p.Sites == 1 {
		p.Nodes = pick(d, 3, 3, 4, 6)
	}
	p.Hosts, p.Slowness = 1, 2
	p.Operations = append(d.some(60, "rotate", "restore", "hold", "unhold", "undelete", "check"), "forget", "gc")
	p.Faults = append(d.some(15, "power-cut-site", "empty-disk", "lose-disk"), "lose-flash")
	p.Disturbances = d.some(15, "crash", "freeze", "slow-disk")
}

// stranded has the disks of some nodes stop taking shards amid backups and collections, before the site loses every data folder.
func stranded(d dice, p *Plan) {
	small(d, p, 1)
	p.Nodes, p.Disks, p.Hosts, p.Slowness = pick(d, 5, 5, 6, 6, 7, 9, 12), 2, 2, 2
	p.Trash, p.Focus = []time.Duration{0}, pick(d, []string{"collect"}, []string{"front"})
	p.Operations, p.Moves = []string{"rotate", "restore", "forget", "gc"}, []string{"status"}
	p.Faults, p.Disturbances = []string{drill.StrandFlash}, nil
}

// leadership has voters crash, lose touch and go back in time, several at once.
func leadership(d dice, p *Plan) {
	small(d, p, 1)
	p.Nodes, p.Disturbers, p.Unaudited = pick(d, 3, 3, 3, 4, 5), pick(d, 2, 3), d.IntN(4) > 0
	p.Hosts, p.Focus = 1, d.some(50, housekeeping, "expiry")
	p.Operations = append(d.some(50, "hold", "unhold", "gc", "policy", "quota"), "forget", "undelete")
	p.Moves = []string{"waver", "waver", "waver", "forget", "undelete", "hold", "unhold"}
	p.Faults = d.some(35, "old-disk", "old-disk", "empty-disk", "kill-site", "power-cut-site", "add", "drain")
	p.Disturbances = d.some(50, "crash", "cut-node", "freeze", "overtake", "late-messages", "flaky-network", "slow-disk")
	if d.IntN(4) == 0 { // A second site shows what the first has said and then lost.
		p.Sites, p.Nodes, p.Slowness, p.Faults = 2, 3, 2, []string{"roll-back"}
	}
}

// forks has sites rolled back to disks that hold a deposed leader's uncommitted records.
func forks(d dice, p *Plan) {
	small(d, p, 2)
	p.Hosts, p.Slowness, p.OldestCopy = 1, 1, 5*time.Second
	p.Operations, p.Moves = []string{"forget", "undelete"}, []string{"waver", "forget"}
	p.Faults, p.Deposes = []string{"roll-back"}, true
}

// successors has sites rolled back to before the snapshots that a policy has counted on, and slow to fetch those again.
func successors(d dice, p *Plan) {
	small(d, p, 2)
	p.Hosts, p.Slowness, p.Disturbers, p.OldestCopy = 1, 1, 1, 15*time.Second
	p.Trash, p.KeepLast, p.Focus = []time.Duration{0}, 1, []string{"replicate"}
	p.Operations, p.Moves = []string{"policy"}, []string{"status"}
	p.Faults, p.Disturbances = []string{"roll-back"}, []string{"late-rebuild"}
}

// placement has rules change amid expiry, locks and collection, at sites that are apart, damaged, rolled back, rebuilt or retired.
func placement(d dice, p *Plan) {
	small(d, p, 3)
	p.Hosts, p.Slowness, p.Trash, p.Focus = 1, 2, d.trash(), d.some(40, handingOver, handingOver, "expiry", "gossip", "replicate", "collect")
	p.Operations = slices.Concat(
		d.some(50, "policy", "restore", "undelete", "hold", "unhold", "move", "wait", "rotate", "reclaim"),
		d.some(20, "regret", "revive", "seed", "quota", drill.Locks, "check"), []string{drill.Placement, "forget", "gc"})
	if p.LoneCopies = d.IntN(2) == 0; !p.LoneCopies {
		p.Faults = d.some(25, "rot-site", "bad-sectors-site")
	}
	p.Faults = append(p.Faults, d.some(25, "roll-back", "roll-back", "destroy-site", "kill-site", "retire", "cut", "cut")...)
	p.Disturbances = d.some(40, "cut-site", "cut-site", "starve", "cut-node", "overtake", "lag", "pause-host", "late-messages")
}

// handovers has single copies move to and fro, while questions and drops are held up and sites lose what they have answered for.
func handovers(d dice, p *Plan) {
	small(d, p, pick(d, 2, 3, 3))
	p.Hosts, p.Slowness, p.Disturbers, p.LoneCopies, p.Disks = 1, 1, 2, true, 2
	p.Focus = pick(d, []string{handingOver}, []string{handingOver, "gossip"})
	p.Operations, p.Moves = []string{drill.Placement, "move", "restore", "gc"}, []string{"restore"}
	p.Faults = append(d.some(20, "destroy-site", "lose-flash", "cut"), d.some(35, "roll-back", "absent-disks")...)
	p.Disturbances = append(d.some(40, "cut-site", "starve", "late-messages", "pause-host"), "lag")
}

// storage has shards lost and nodes fail while repair is behind.
func storage(d dice, p *Plan) {
	small(d, p, 1)
	p.Nodes, p.Disks, p.Racks, p.Unaudited = pick(d, 3, 3, 4, 6), pick(d, 0, 2), 3, d.IntN(2) > 0
	p.Hosts, p.Slowness, p.Focus = 1, 3, append(d.some(30, "keeper", "index", "verify"), "repair")
	p.Operations = d.some(60, "rotate", "restore", "check", "forget", "gc", "reclaim")
	p.Faults = d.some(30, "kill", "empty-disk", "old-disk", "rot", "lose-disk", "lose-rack", "absent-disks", "power-cut", "bad-sectors", "broken-disk", "fill")
	p.Disturbances = d.some(50, "starve", "starve", "freeze", "crash", "overtake", "slow-disk")
	p.Faults = append(p.Faults, d.some(60, "kill-three")...)
}

// parity is storage at a site whose packs have three parity shards, or gain and lose the third as nodes come and go.
func parity(d dice, p *Plan) {
	storage(d, p)
	p.Nodes, p.Slowness = pick(d, 7, 7, 8, 9), 4
	p.Faults = append(p.Faults, d.some(60, "kill-two", "drain", "add")...)
}

// twoDown has a small site lose two nodes, so that its hosts try the other site first, which may be behind or cut off.
func twoDown(d dice, p *Plan) {
	small(d, p, 2)
	p.Nodes, p.Hosts, p.Slowness, p.Focus = pick(d, 5, 5, 6), 2, 4, []string{"front", "repair"}
	p.Roaming, p.LongRepairs = true, true
	p.Operations = append(d.some(50, "forget", "gc", "latest"), "restore")
	p.Faults, p.Disturbances = append(d.some(50, "cut"), drill.KillSpares), d.some(30, "lag", "late-messages")
}

// expiry has snapshots forgotten, released and wanted back at sites that are apart or rolled back.
func expiry(d dice, p *Plan) {
	small(d, p, pick(d, 2, 2, 2, 3))
	p.Slowness, p.Trash, p.Focus = 2, d.trash(), d.some(60, "expiry", "gossip", "replicate", "replicate")
	p.Operations = slices.Concat(d.some(50, "policy", "gc", "restore", "undelete"), d.some(20, "seed", "quota"), []string{"rotate", "regret", "forget"})
	p.Moves = []string{"restore", "forget", "forget"}
	p.Faults = d.some(25, "roll-back", "roll-back", "roll-back", "destroy-site", "kill-site", "rot-site", "bad-sectors-site")
	p.Disturbances = d.some(40, "cut-site", "cut-site", "starve", "starve", "cut-node", "cut-node", "overtake", "lag", "pause-host")
}

// locks has snapshots locked and forgotten at sites whose clocks are wrong, and that are apart, rolled back, rebuilt or retired.
func locks(d dice, p *Plan) {
	small(d, p, pick(d, 2, 2, 3))
	p.Hosts, p.Slowness, p.Trash, p.Focus = 1, 2, []time.Duration{0}, d.some(60, "expiry", "gossip")
	p.Operations = append(d.some(30, "reclaim"), drill.Locks, "forget", "gc")
	p.Faults = d.some(30, "skew", "skew", "roll-back", "destroy-site", "kill-site", "retire")
	p.Disturbances = d.some(50, "cut-site", "cut-site", "starve", "overtake", "lag")
}

// failures has jobs fail and succeed at sites that are apart, crash, or are rebuilt.
func failures(d dice, p *Plan) {
	small(d, p, pick(d, 2, 2, 3))
	p.Hosts, p.Operations, p.Moves = 1, []string{drill.Failures}, []string{"status"}
	p.Faults = d.some(30, "kill", "empty-disk", "power-cut-site", "roll-back", "destroy-site")
	p.Disturbances = d.some(40, "cut-site", "cut-node", "crash", "overtake", "lag", "late-messages")
}

// agents has hosts run central jobs that are changed at sites which are apart, crash, or lose those changes.
func agents(d dice, p *Plan) {
	small(d, p, pick(d, 1, 2, 2, 3))
	p.Hosts, p.Slowness, p.Operations, p.Moves = 1, pick(d, 1, 2), []string{drill.Agents}, []string{"status"}
	p.Faults = append(d.some(30, "kill", "kill-site", "empty-disk", "power-cut-site", "destroy-site", "cut"), "roll-back")
	p.Disturbances = d.some(40, "cut-site", "cut-node", "crash", "freeze", "overtake", "lag", "late-messages")
}

// membership is expiry while sites are added, retired and taken back.
func membership(d dice, p *Plan) {
	expiry(d, p)
	p.Sites, p.Slowness, p.Disturbers, p.Focus = pick(d, 2, 3, 3, 3), pick(d, 2, 3), 1, []string{"gossip", "expiry"}
	p.Faults = append(d.some(10, "roll-back", "kill-site"), pick(d, "add-site", "retire", "retire"))
	p.Disturbances = d.some(50, "cut-site", "cut-site", "starve", "lag")
}

// transfers has data cross slow links that fail, and sites that stop in the middle.
func transfers(d dice, p *Plan) {
	small(d, p, 3)
	p.Small, p.Hosts, p.Slowness, p.Disturbers, p.Focus = false, 2, 4, 1, []string{"replicate"}
	p.LinkMbit = pick(d, 2.0, 10, 40)
	p.Operations = d.some(60, "move", "wait", "restore", "forget", "gc", "check", "seed")
	p.Disturbances = []string{"hang"}
	if d.IntN(2) == 0 {
		p.Faults = d.some(30, "kill", "throttle", "cut", "destroy-site", "rot")
		p.Disturbances = d.some(50, "cut-site", "crash", "overtake", "lag", "revoke-pins", "flaky-network")
	}
}

// damage has one site of two lose more than parity can mend, again and again.
func damage(d dice, p *Plan) {
	small(d, p, 2)
	p.Small, p.Hosts, p.Slowness, p.Disks = false, 1, 4, pick(d, 0, 2)
	p.Operations = append(d.some(50, "move", "restore", "check", "policy"), "forget", "gc")
	p.Faults = append([]string{pick(d, "rot-site", "bad-sectors-site")}, d.some(50, "rot-and-empty-disk")...)
}
