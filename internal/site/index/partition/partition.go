// Package partition divides chunk names among a site's nodes.
package partition

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/site/domain"
)

const (
	// Count is the number of partitions: about 30 to a node at a site of 100.
	Count = 1 << width

	width = 10
)

// Of returns the partition of a name: its first bits.
func Of(name *chunk.Name) int { return int(binary.BigEndian.Uint16(name[:]) >> (16 - width)) }

// Start returns the shortest prefix that sorts below all of partition p's
// names and above those of the partitions before it.
func Start(p int) []byte { return binary.BigEndian.AppendUint16(nil, uint16(p<<(16-width))) }

// Set is a set of partitions.
type Set [Count / 8]byte

// Has reports whether p is in the set.
func (s *Set) Has(p int) bool { return s[p/8]&(1<<(p%8)) != 0 }

// Add puts p in the set.
func (s *Set) Add(p int) { s[p/8] |= 1 << (p % 8) }

// Empty reports whether the set has no partition.
func (s Set) Empty() bool { return s == Set{} }

// Len returns the number of partitions in the set.
func (s Set) Len() (n int) {
	for _, b := range s {
		n += bits.OnesCount8(b)
	}
	return n
}

// Union returns the partitions that are in either set.
func (s Set) Union(other Set) Set {
	for i := range s {
		s[i] |= other[i]
	}
	return s
}

// Minus returns the partitions that are not in other.
func (s Set) Minus(other Set) Set {
	for i := range s {
		s[i] &^= other[i]
	}
	return s
}

// Node is a node that can hold partitions.
type Node struct {
	Name  string
	Place domain.Place
}

// Assign gives each partition to so many of the nodes by rendezvous hashing, so that a
// change of one node moves only that node's share. They are in different racks if they can be.
func Assign(nodes []Node, replicas int) []Set {
	seeds, order := make([]uint64, len(nodes)), make([]int, len(nodes))
	for i, n := range nodes {
		sum := chunk.Sum([]byte(n.Name))
		seeds[i], order[i] = binary.BigEndian.Uint64(sum[:]), i
	}
	sets := make([]Set, len(nodes))
	for p := range Count {
		slices.SortFunc(order, func(a, b int) int { return cmp.Compare(score(seeds[a], p), score(seeds[b], p)) })
		for _, i := range domain.Spread(order, replicas, func(i int) domain.Place { return nodes[i].Place }) {
			sets[i].Add(p)
		}
	}
	return sets
}

// score is output p of the SplitMix64 generator that starts at seed.
func score(seed uint64, p int) uint64 {
	z := seed + uint64(p)*0x9e3779b97f4a7c15
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}
