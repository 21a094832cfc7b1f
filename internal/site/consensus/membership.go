package consensus

import (
	"slices"
	"strings"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/domain"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/version"
)

// MaxMembers is the largest site.
const MaxMembers = 100

// Member is a node of the site.
type Member struct {
	// ID belongs to the disk. A node that comes back empty has a new one, and
	// replaces the member of its name.
	ID uint64
	// Run is the member's Raft ID. It changes whenever the node restarts or
	// rejoins, and so whenever its disk may have gone back in time.
	Run uint64
	// Joined is the position at which this run joined.
	Joined   Position
	Name     string
	Addr     string
	Voter    bool
	Draining bool
	// Rack names what may fail together with it, if anything is known to.
	Rack string `cbor:",omitempty"`
	// ToBeReplaced says that an operator has announced another machine for its name.
	ToBeReplaced bool `cbor:",omitempty"`
	// Latest is for Reads.
	Latest version.Format `cbor:",omitempty"`
}

// succeeding returns m with what it keeps of the earlier member of its name. A drain outlasts
// restarts and lost disks, but a replacement is there to hold data.
func (m Member) succeeding(old Member) Member {
	if !old.ToBeReplaced || old.ID == m.ID {
		m.Draining, m.ToBeReplaced = old.Draining, old.ToBeReplaced
	}
	return m
}

// Place returns the member's failure domains.
func (m Member) Place() domain.Place { return domain.Of(m.Rack, m.Addr) }

// LayoutOf returns how the members that are to stay lie.
func LayoutOf(members []Member) domain.Layout {
	var places []domain.Place
	for _, m := range members {
		if !m.Draining {
			places = append(places, m.Place())
		}
	}
	return domain.LayoutOf(places)
}

// MembersOf returns the members as of r, ordered by name, for use inside Apply.
func MembersOf(r kv.Reader) []Member { return membershipOf(r).Members }

// membership is the site's nodes and their roles, from which Raft's configuration is derived.
// It is a value: its slices are never changed in place.
type membership struct {
	// Lineage is chosen when the site forms from empty disks. Logs of different
	// lineages have nothing in common.
	Lineage uint64
	Members []Member // ordered by name, with distinct names
	Removed []string // names that may not join
	// Ousted are the machines whose names have gone to other disks at other addresses.
	Ousted []Peer `cbor:",omitempty"`
	// Demoted, if it is set, is the member whose loss of its vote was the last change among the voters.
	// A leader that lags has then had these voters and that one, and no others.
	Demoted *machineID `cbor:",omitempty"`
	// Seats says whether a leader that lags may still count other voters than these.
	Seats seats `cbor:",omitempty"`
	// NotesLeaders is unset in the epochs of the first release, whose entries are applied without Config.OnNewLeader.
	NotesLeaders bool `cbor:",omitempty"`
}

// A leader is at most one change of the membership behind its log. So it follows each change among the voters
// with one that changes nothing, after which every leader counts the same voters.
type seats uint8

// These values are stored. Zero is in the epochs of the first three releases, which never settled.
const (
	seatsSettled seats = iota + 1
	seatsChanged
)

// machineID tells a node's machine from one that has replaced it.
type machineID struct {
	Peer
	Disk uint64
}

// ousts reports whether a node is a machine that has been replaced, whatever disk it has now, unless that is the member's own.
func (r membership) ousts(h hello) bool {
	member, _ := r.byName(h.Name)
	return slices.Contains(r.Ousted, h.Peer) && member.ID != h.Disk && member.Addr != h.Addr
}

// ousting notes the present member of m's name, if m is another machine.
func (r membership) ousting(m Member) membership {
	if old, known := r.byName(m.Name); known && old.Addr != m.Addr && old.ID != m.ID {
		r.Ousted = append(slices.Clone(r.Ousted), Peer{Name: old.Name, Addr: old.Addr})
	}
	return r
}

func (r membership) find(match func(Member) bool) (Member, bool) {
	if i := slices.IndexFunc(r.Members, match); i >= 0 {
		return r.Members[i], true
	}
	return Member{}, false
}

func (r membership) byRun(run uint64) (Member, bool) {
	return r.find(func(m Member) bool { return m.Run == run })
}

func (r membership) byName(name string) (Member, bool) {
	return r.find(func(m Member) bool { return m.Name == name })
}

func (r membership) voters() []Member {
	return slices.DeleteFunc(slices.Clone(r.Members), func(m Member) bool { return !m.Voter })
}

func (r membership) staying() int {
	return len(slices.DeleteFunc(slices.Clone(r.Members), func(m Member) bool { return m.Draining }))
}

// Outlasts is domain.Outlasts for the voters and the index of a site with those members. While one runs release 0.6, which
// outlasts three nodes only from nine, all go by its rule: nodes that disagreed would undo each other's changes.
func Outlasts(nodes int, members []Member) int {
	if nodes < 9 && checkReaders(members, 7) != nil {
		return pack.Spares
	}
	return domain.Outlasts(nodes)
}

// wantedVoters is how many members should vote. Both nodes of a site of two do,
// so that no commit rests on one disk.
func (r membership) wantedVoters() int {
	const most, usual = 2*pack.MaxSpares + 1, 2*pack.Spares + 1
	switch {
	case len(r.Members) >= 9:
		return most
	case Outlasts(r.staying(), r.Members) == pack.MaxSpares && (r.spreads(most) || !r.spreads(usual)):
		return most // At so small a site nearly all then vote, which must not give one rack the majority.
	case len(r.Members) >= usual:
		return usual
	}
	return min(len(r.Members), 3)
}

// spreads reports whether so many of the members that stay can vote with no majority in one rack or machine.
func (r membership) spreads(voters int) bool {
	layout, votes, seats := LayoutOf(r.Members), map[string]int{}, 0
	for _, m := range r.Members {
		if in := layout.Domain(m.Place()); !m.Draining && votes[in]+1 < quorum(voters) {
			votes[in]++
			seats++
		}
	}
	return seats >= voters
}

func quorum(voters int) int { return voters/2 + 1 }

func (r membership) without(name string) membership {
	r.Members = slices.DeleteFunc(slices.Clone(r.Members), func(m Member) bool { return m.Name == name })
	return r
}

// with returns the membership with m in place of the member of its name.
func (r membership) with(m Member) membership {
	r = r.without(m.Name)
	r.Members = append(r.Members, m)
	slices.SortFunc(r.Members, func(a, b Member) int { return strings.Compare(a.Name, b.Name) })
	return r
}

// change is an entry that alters the membership. All but opFound add or take away at
// most one voter, which Raft needs of a change within a group.
type change struct {
	Op op
	// Member is whom the change is about. Promotions and demotions go by its Run,
	// so they lapse if it restarts. The others go by its Name.
	Member Member
	// Roster and Nonce belong to opFound.
	Roster membership
	Nonce  [16]byte
	// Least belongs to opRemove and opDrain, which are refused if fewer members would stay.
	Least int `cbor:",omitempty"`
	// Ousts belongs to opJoin. It is unset in the entries of the first two releases, which noted no replaced machine.
	Ousts bool `cbor:",omitempty"`
	// Noted belongs to opDemote. It is unset in the entries of the first two releases, which noted no demoted member.
	Noted bool `cbor:",omitempty"`
	// Unjoined belongs to opRemove, which then also bars a name that is no member's.
	Unjoined bool `cbor:",omitempty"`
}

type op uint8

// These values are stored.
const (
	opFound op = iota + 1
	opJoin
	opPromote
	opDemote
	opDrain
	opRemove
	opAllow
	opSettle
)

// apply returns the membership after a change at a position, or a refusal.
func (r membership) apply(c change, at Position) (membership, error) {
	name := c.Member.Name
	old, known := r.byName(name)
	var next membership
	switch {
	case c.Op == opFound:
		return c.Roster, nil
	case c.Op == opSettle:
		r.Seats, r.Demoted = seatsSettled, nil
		return r, nil
	case c.Op == opAllow:
		r.Removed = slices.DeleteFunc(slices.Clone(r.Removed), func(n string) bool { return n == name })
		r.Ousted = slices.DeleteFunc(slices.Clone(r.Ousted), func(m Peer) bool { return m.Name == name && m.Addr == c.Member.Addr })
		if known && c.Member.ToBeReplaced {
			old.ToBeReplaced = true
			r = r.with(old)
		}
		return r, nil
	case c.Op == opJoin && slices.Contains(r.Removed, name):
		return r, rpc.Errorf(rpc.Denied, "%w", ErrRemoved)
	case c.Op == opJoin && !known && len(r.Members) >= MaxMembers:
		return r, rpc.Errorf(rpc.Full, "a site has at most %d nodes", MaxMembers)
	case c.Op == opJoin && old.Run == c.Member.Run, c.Op == opRemove && slices.Contains(r.Removed, name):
		return r, nil
	case c.Op == opJoin:
		m := c.Member.succeeding(old)
		m.Joined, m.Voter = at, false
		if c.Ousts {
			r = r.ousting(m)
		}
		next = r.with(m)
	case c.Op == opRemove && !known && c.Unjoined:
		r.Removed = append(slices.Clone(r.Removed), name)
		return r, nil
	case !known:
		return r, rpc.Errorf(rpc.NotFound, "the site has no node named %q", name)
	case c.Op == opDrain && c.Member.Draining && r.without(name).staying() < c.Least:
		return r, rpc.Errorf(rpc.Conflict, "full redundancy takes %d nodes, and %d would stay; add a node first", c.Least, r.without(name).staying())
	case c.Op == opDrain:
		old.Draining = c.Member.Draining
		next = r.with(old)
	case c.Op == opRemove && r.without(name).staying() < c.Least:
		return r, rpc.Errorf(rpc.Conflict, "a site needs %d nodes, and %d would stay; add a node first, undo a drain, or use node replace", c.Least, r.without(name).staying())
	case c.Op == opRemove:
		next = r.without(name)
		next.Removed = append(slices.Clone(r.Removed), name)
	case old.Run != c.Member.Run:
		return r, rpc.Errorf(rpc.Conflict, "node %s has restarted", name)
	default:
		old.Voter = c.Op == opPromote
		next = r.with(old)
	}
	// A lone voter would confirm commits that only its own disk holds.
	if n := len(next.voters()); n < len(r.voters()) && (n == 0 || n == 1 && len(next.Members) > 1) {
		return r, rpc.Errorf(rpc.Conflict, "without %s, too few of the site's nodes would vote", name)
	}
	if !slices.EqualFunc(r.voters(), next.voters(), func(a, b Member) bool { return a.Run == b.Run }) {
		if next.Demoted = nil; r.Seats == seatsSettled {
			next.Seats = seatsChanged
		}
		if c.Op == opDemote && c.Noted {
			next.Demoted = &machineID{Peer{Name: old.Name, Addr: old.Addr}, old.ID}
		}
	}
	return next, nil
}

func (r membership) confState() *pb.ConfState {
	cs := pb.EnsureConfState(nil)
	for _, m := range r.Members {
		if m.Voter {
			cs.Voters = append(cs.Voters, m.Run)
		} else {
			cs.Learners = append(cs.Learners, m.Run)
		}
	}
	return cs
}

// confChanges returns the steps that take Raft's configuration from r to next.
// New voters come first, because Raft refuses a configuration without any.
func (r membership) confChanges(next membership) []*pb.ConfChange {
	var voters, others []*pb.ConfChange
	step := func(kind pb.ConfChangeType, m Member) *pb.ConfChange {
		return &pb.ConfChange{Type: kind.Enum(), NodeId: new(m.Run)}
	}
	for _, m := range next.Members {
		switch old, known := r.byRun(m.Run); {
		case known && old.Voter == m.Voter:
		case m.Voter:
			voters = append(voters, step(pb.ConfChangeAddNode, m))
		default:
			others = append(others, step(pb.ConfChangeAddLearnerNode, m))
		}
	}
	for _, m := range r.Members {
		if _, stays := next.byRun(m.Run); !stays {
			others = append(others, step(pb.ConfChangeRemoveNode, m))
		}
	}
	return append(voters, others...)
}
