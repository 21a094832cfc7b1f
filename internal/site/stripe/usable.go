package stripe

import (
	"math"
	"slices"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/domain"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// Amount is some room on a site's disks.
type Amount struct {
	// Disk is its bytes, and Data the bytes of packs that it holds.
	Disk, Data uint64
}

// Usable returns the room that a site has used, and the part of its nodes' free room that it
// can still use. It fills the nodes on paper as Place would, until Place would refuse.
func Usable(v *roster.View) (used, free Amount) {
	room, left := Room{layout: v.Layout}, map[*roster.Node]float64{}
	var size float64
	for _, n := range v.Nodes {
		if roomKnown(n) {
			left[n] = float64(n.Report.Space.Free)
		}
		if roomKnown(n) && !n.Gone {
			room.Now, used.Disk = append(room.Now, n), used.Disk+uint64(max(n.Report.Space.Used, 0))
			size += float64(n.Report.Space.Used + n.Report.Space.Free)
		} else if !n.Draining {
			room.gone = append(room.gone, n)
		}
	}
	if data, width := room.code(); width > 0 {
		used.Data = used.Disk / uint64(width) * uint64(data)
	}
	for anyFull := false; len(room.Now) > 0 && len(room.Now)+len(room.gone) >= 2 && (!anyFull || room.suffices()); {
		room.Fullness = float64(used.Disk+free.Disk) / max(size, 1)
		data, width := room.code()
		// shares is the part of the packs of which each node gets a shard. One that is gone gets its shards later.
		shares := domain.Shares(room.Now, width, (*roster.Node).Place)
		for _, n := range room.gone {
			shares[n] = min(float64(pack.Width(data, room.Third()))/float64(len(room.Now)+len(room.gone)), 1)
		}
		// step is the bytes of one shard of each pack that is placed until a node is full, or packs get no third parity shard.
		step := math.Inf(1)
		if room.Third() {
			const justPast = 1e-6
			step = (thirdBelow+justPast-room.Fullness)*size/float64(width) + 1
		}
		for n, bytes := range left {
			step = min(step, bytes/shares[n])
		}
		free.Disk, free.Data = free.Disk+uint64(step)*uint64(width), free.Data+uint64(step)*uint64(data)
		for n, bytes := range left {
			if left[n] -= step * shares[n]; bytes/shares[n] <= step || left[n] <= 0 {
				delete(left, n)
				same := func(other *roster.Node) bool { return other == n }
				room.Now, room.gone = slices.DeleteFunc(room.Now, same), slices.DeleteFunc(room.gone, same)
				anyFull = anyFull || !n.Report.Space.Overrun
			}
		}
	}
	return used, free
}

// code returns the data shards of a large pack, and how many of all its shards are stored at once.
func (r Room) code() (data, width int) {
	data = r.Ideal(len(r.Now), pack.MaxData)
	return data, min(pack.Width(data, r.Third()), len(r.Now))
}
