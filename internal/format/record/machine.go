package record

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strconv"
)

// Machine identifies the computer that ran a backup. It is zero if that is not known.
// Its upper half is a hash of the system's machine ID, and its lower half one of the firmware's UUID.
// A half is zero if the backup could not read that value.
type Machine uint64

// NewMachine joins the two halves.
func NewMachine(system, firmware uint32) Machine { return Machine(system)<<32 | Machine(firmware) }

// ParseMachine reads what String wrote.
func ParseMachine(text string) (Machine, error) {
	n, err := strconv.ParseUint(text, 16, 64)
	if err != nil || n == 0 || len(text) != 16 {
		return 0, fmt.Errorf("%.40q is not the 16 hexadecimal digits of a machine", text)
	}
	return Machine(n), nil
}

// String returns 16 hexadecimal digits.
func (m Machine) String() string { return fmt.Sprintf("%016x", uint64(m)) }

// Differs reports whether two machines are known not to be one. A value that either could not read is no difference.
func (m Machine) Differs(other Machine) bool {
	differ := func(a, b uint32) bool { return a != b && a != 0 && b != 0 }
	return differ(m.system(), other.system()) || differ(m.firmware(), other.firmware())
}

// SameSystem reports whether two machines have the same machine ID, or both have none. Otherwise they may see different files.
func (m Machine) SameSystem(other Machine) bool { return m.system() == other.system() }

func (m Machine) system() uint32   { return uint32(m >> 32) }
func (m Machine) firmware() uint32 { return uint32(m) }

// Machines is a list of eight bytes for each machine, big-endian. It is a string so that it can be compared.
type Machines string

const machineSize = 8

// maxFollowed bounds Snapshot.Followed. Of more machines the earliest and the latest stay,
// so that an original is seen to alternate with any number of clones.
const maxFollowed = 64

// All yields the machines in order.
func (list Machines) All() iter.Seq[Machine] {
	return func(yield func(Machine) bool) {
		for rest := list; len(rest) >= machineSize; rest = rest[machineSize:] {
			if !yield(Machine(binary.BigEndian.Uint64([]byte(rest[:machineSize])))) {
				return
			}
		}
	}
}

// Has reports whether a machine is in the list.
func (list Machines) Has(m Machine) bool {
	for other := range list.All() {
		if other == m {
			return true
		}
	}
	return false
}

// Follow sets the Machine and the Followed of a new snapshot, given the machine that its host named.
func (s *Snapshot) Follow(m Machine, parents []*Snapshot) { s.follow(m, parents, false) }

// FollowAsFormat6 is Follow for a commit of that format, which took the last of several machines that a backup may be of.
func (s *Snapshot) FollowAsFormat6(m Machine, parents []*Snapshot) { s.follow(m, parents, true) }

func (s *Snapshot) follow(m Machine, parents []*Snapshot, takeLast bool) {
	var before []Machine
	for _, parent := range parents {
		for _, other := range append(slices.Collect(parent.Followed.All()), parent.Machine) {
			if other != 0 && !slices.Contains(before, other) {
				before = append(before, other)
			}
		}
	}
	// Only root can read the firmware's UUID, and a container may have no machine ID. A backup that
	// lacks one value is of the machine that has both and agrees in the other, if there is only one.
	agreeing := slices.DeleteFunc(slices.Clone(before), func(other Machine) bool {
		return m == 0 || other.system() == 0 || other.firmware() == 0 || m.Differs(other)
	})
	if s.Machine = m; len(agreeing) == 1 || takeLast && len(agreeing) > 0 {
		s.Machine = agreeing[len(agreeing)-1]
	}
	before = slices.DeleteFunc(before, func(other Machine) bool { return other == s.Machine })
	if len(before) > maxFollowed {
		before = slices.Delete(before, maxFollowed/2, len(before)-maxFollowed/2)
	}
	var list []byte
	for _, other := range before {
		list = binary.BigEndian.AppendUint64(list, uint64(other))
	}
	s.Followed = Machines(list)
}

// Alternates reports whether two snapshots of a dataset are of machines of which each has followed the other.
// Such machines are clones. One that has merely followed another is a reinstallation, and continues its history.
func (s *Snapshot) Alternates(other *Snapshot) bool {
	return s.Machine.Differs(other.Machine) && s.Followed.Has(other.Machine) && other.Followed.Has(s.Machine)
}

// OfCloneOf reports whether s would alternate with a backup that a machine makes now.
func (s *Snapshot) OfCloneOf(m Machine) bool {
	return s.Machine.Differs(m) && slices.ContainsFunc(slices.Collect(s.Followed.All()), func(other Machine) bool { return !other.Differs(m) })
}

// Cloned reports whether each machine of a dataset has a history of its own, given the dataset's unexpired snapshots, newest first.
// That is so from when two machines have alternated, until all snapshots of one of them have been forgotten.
//
// A machine can't follow what a cut-off site has. So it has also alternated with its successor if it has
// backed up at another site after that one began. Only the sites' clocks can show that.
func Cloned(newestFirst iter.Seq[*Snapshot]) bool {
	// linked is the newest that has followed another machine. One that an old or empty site has committed follows none.
	type run struct{ newest, linked, oldest *Snapshot }
	runs := map[Machine]run{}
	for s := range newestFirst {
		r := runs[s.Machine]
		if r.linked == nil && s.Followed != "" {
			r.linked = s
		}
		runs[s.Machine] = run{cmp.Or(r.newest, s), r.linked, s}
	}
	for machine, r := range runs {
		if r.linked == nil {
			continue
		}
		for m := range r.linked.Followed.All() {
			switch earlier, exists := runs[m]; {
			case !exists || !machine.Differs(m):
			case earlier.linked != nil && r.linked.Alternates(earlier.linked),
				earlier.newest.Origin != r.oldest.Origin && earlier.newest.Time.After(r.oldest.Time):
				return true
			}
		}
	}
	return false
}
