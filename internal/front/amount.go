package front

import (
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
)

// amount is some content. Holes are none, and a repeated subtree counts once, as Diff has it.
type amount struct{ files, bytes float64 }

func (a *amount) add(item manifest.Item) {
	a.bytes += float64(item.Size)
	if item.Offset == 0 {
		a.files++
	}
}

func (a *amount) shareOf(all amount) float64 {
	share := a.bytes / max(1, all.bytes)
	if all.files >= fewFiles {
		share = max(share, a.files/all.files)
	}
	return min(1, share)
}

func amountOf(v record.Volume) amount { return amount{float64(v.MilliFiles) / 1000, float64(v.Bytes)} }

func (a amount) volume() record.Volume {
	return record.Volume{MilliFiles: uint64(1000 * a.files), Bytes: uint64(a.bytes)}
}

func (a amount) times(n float64) amount  { return amount{n * a.files, n * a.bytes} }
func (a amount) plus(b amount) amount    { return amount{a.files + b.files, a.bytes + b.bytes} }
func (a amount) beyond(b amount) amount  { return a.plus(b.times(-1)).atLeast(amount{}) }
func (a amount) atLeast(b amount) amount { return amount{max(a.files, b.files), max(a.bytes, b.bytes)} }
func (a amount) atMost(b amount) amount  { return amount{min(a.files, b.files), min(a.bytes, b.bytes)} }
