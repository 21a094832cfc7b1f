package shard

import (
	"cmp"
	"slices"
)

// Flash saves a seek for whatever it has, so it is worth most for what is small. A night's new data would push that out
// within days, and a block that is edited every night needs the same base for months. See journal/hot-bases.md.
const (
	// smallBelow is the size under which a read costs a spindle three times as much in seeking as in moving bytes.
	smallBelow = 512 << 10
	// The newest metadata may take one part in metadataShare of flash before other content, and the newest small content one in smallShare.
	metadataShare, smallShare = 2, 4
)

// evictions returns the volumes that must leave flash to keep its margin free, the oldest first.
// Small content and then metadata go last, as far as their shares reach. The caller holds t.volumes.mu.
func (t *flashTier) evictions() []*volume {
	var all []*volume
	for _, v := range t.volumes.byID {
		if v.Flash && v.disk != nil {
			all = append(all, v)
		}
	}
	slices.SortFunc(all, func(a, b *volume) int { return cmp.Compare(a.Created, b.Created) })
	var used, newerMetadata, newerSmall, renewBefore int64
	limit, rank := t.disk.limit.Load(), map[*volume]int{}
	for _, v := range slices.Backward(all) {
		used += v.Length
		switch v.Content {
		case metadata:
			if newerMetadata < limit/metadataShare {
				rank[v] = 2
			}
			newerMetadata += v.Length
		case small:
			if newerSmall < limit/smallShare {
				rank[v] = 1
			}
			if newerSmall > limit/smallShare/2 {
				renewBefore = max(renewBefore, v.Created)
			}
			newerSmall += v.Length
		default:
		}
	}
	t.renewBefore.Store(renewBefore)
	idle := slices.DeleteFunc(all, func(v *volume) bool { return !v.spent() })
	slices.SortStableFunc(idle, func(a, b *volume) int { return rank[a] - rank[b] })
	count := 0
	for ; count < len(idle) && used > limit-t.margin(); count++ {
		used -= idle[count].Length
	}
	return idle[:count]
}

// contentOf returns as what to cache some bytes that were read. exact says that their reader wanted no others.
func contentOf(size uint32, exact bool) content {
	if exact && size < smallBelow {
		return small
	}
	return wasRead
}

// cacheSmall keeps on flash the record of a new shard, if that is small and no parity. Last night's patches lie in those.
func (t *flashTier) cacheSmall(h header, whole []byte) {
	if code := h.label.Code; h.size < smallBelow && (h.label.Index < code.Data || code.Data == 1) {
		t.cache(&record{header: h, cacheOnly: true}, small, whole)
	}
}

// fades reports whether a volume is in the older half of the small content's share. What is read there is cached anew.
func (t *flashTier) fades(id uint64) bool {
	t.volumes.mu.Lock()
	defer t.volumes.mu.Unlock()
	v := t.volumes.byID[id]
	return v != nil && v.Content == small && v.Created <= t.renewBefore.Load()
}
