package stripe

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// mostAmbiguous bounds the memory for the versions of pages on which two ways agree, as a multiple of the pack's size.
const mostAmbiguous = 4

// unreadable is how a page comes that its disk can't read. No cipher text looks so.
var unreadable [shard.PageSize]byte

// restorePages puts a pack together from the pages that pass their checks. Where those are too few it goes
// by the others, since most of a rotten page is right, and all of it if the rot is in its sum. It then
// returns what else each such page may be, for the cipher to choose from.
func restorePages(code pack.Code, remains []fetched) (whole []byte, ambiguities []pack.Ambiguity) {
	size := int(code.ShardSize())
	whole = make([]byte, size*code.Data)
	room := mostAmbiguous * len(whole)
	for at := 0; at < size; at += shard.PageSize {
		end := min(at+shard.PageSize, size)
		good, all := make([][]byte, len(remains)), make([][]byte, len(remains))
		for i, f := range remains {
			if f.data == nil {
				continue
			}
			if _, rotten := slices.BinarySearch(f.rotten, uint32(at/shard.PageSize)); !rotten {
				good[i], all[i] = f.data[at:end], f.data[at:end]
			} else if !bytes.Equal(f.data[at:end], unreadable[:]) {
				all[i] = f.data[at:end]
			}
		}
		for i := range code.Data {
			offset := i*size + at
			if good[i] != nil || code.Reconstruct(good, i) == nil {
				copy(whole[offset:], good[i])
				continue
			}
			versions, agreed := versionsOf(code, i, good, all, min(end-at, max(int(code.Size)-offset, 0)))
			if len(versions) > 0 {
				copy(whole[offset:], versions[0])
			}
			if len(versions) > 1 && (!agreed || room > 0) {
				room -= len(versions) * len(versions[0])
				ambiguities = append(ambiguities, pack.Ambiguity{Offset: offset, Versions: versions, Agreed: agreed})
			}
		}
	}
	slices.SortFunc(ambiguities, func(a, b pack.Ambiguity) int { return cmp.Compare(a.Offset, b.Offset) })
	return whole[:code.Size], ambiguities
}

// versionsOf returns what the first bytes of shard i's page may be: as they are, or as the
// other shards have them, short of some that are ambiguous. One on which two ways agree comes first.
func versionsOf(code pack.Code, i int, good, all [][]byte, length int) (versions [][]byte, agreed bool) {
	if all[i] != nil {
		versions = append(versions, all[i][:length])
	}
	for others := range justEnough(code, i, good, all) {
		if len(versions) == pack.MaxVersions || code.Reconstruct(others, i) != nil {
			break
		}
		version := others[i][:length]
		if twin := slices.IndexFunc(versions, func(v []byte) bool { return bytes.Equal(v, version) }); twin >= 0 {
			versions[0], versions[twin], agreed = versions[twin], versions[0], true
		} else {
			versions = append(versions, version)
		}
	}
	return versions, agreed
}

// justEnough yields each way to leave out page i, and as many of the ambiguous others as can be spared, which is at most two.
// Neighbours are left out first, so that the first few ways include one without any given page.
func justEnough(code pack.Code, i int, good, all [][]byte) iter.Seq[[][]byte] {
	var ambiguous []int
	spare := -code.Data
	for j, page := range all {
		if j != i && page != nil {
			if spare++; good[j] == nil {
				ambiguous = append(ambiguous, j)
			}
		}
	}
	without := func(a, b int) [][]byte {
		others := slices.Clone(all)
		others[i], others[a], others[b] = nil, nil, nil
		return others
	}
	return func(yield func([][]byte) bool) {
		if spare < 1 {
			yield(without(i, i))
			return
		}
		for gap := spare - 1; gap <= (spare-1)*len(ambiguous); gap++ {
			for j := 0; j+gap < len(ambiguous); j++ {
				if !yield(without(ambiguous[j], ambiguous[j+gap])) {
					return
				}
			}
		}
	}
}
