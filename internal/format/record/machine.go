package record

import (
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
func (s *Snapshot) Follow(m Machine, parents []*Snapshot) {
	var before []Machine
	for _, parent := range parents {
		for _, other := range append(slices.Collect(parent.Followed.All()), parent.Machine) {
			if other != 0 && !slices.Contains(before, other) {
				before = append(before, other)
			}
		}
	}
	// Only root can read the firmware's UUID. A backup without it is of the last machine with the same machine ID.
	s.Machine = m
	for _, other := range before {
		if m != 0 && uint32(m) == 0 && other>>32 == m>>32 {
			s.Machine = other
		}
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
	return s.Followed.Has(other.Machine) && other.Followed.Has(s.Machine)
}

// Cloned reports whether each machine of a dataset has a history of its own, given the dataset's unexpired snapshots, newest first.
// That is so from when two machines have alternated, until all snapshots of one of them have been forgotten.
func Cloned(newestFirst iter.Seq[*Snapshot]) bool {
	newest := map[Machine]*Snapshot{}
	for s := range newestFirst {
		if s.Followed == "" || newest[s.Machine] != nil {
			continue
		}
		for m := range s.Followed.All() {
			if other := newest[m]; other != nil && s.Alternates(other) {
				return true
			}
		}
		newest[s.Machine] = s
	}
	return false
}
