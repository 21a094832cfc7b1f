package store

import (
	"slices"

	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/format/patch"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// A block that is written every night would stay a patch on its first version, and cost each site a seek for that every
// night. So the next version of such a chunk is stored whole once, beside the others that are edited with it.
// Later nights find those bases in one read. journal/hot-bases.md has the measurements.
const (
	// A frame lies alone unless a read wants crowdFrames others within crowdReach bytes of it. They then share seeks.
	crowdFrames, crowdReach = 4, 1 << 20
)

// company says what else a read wants around a frame.
type company struct {
	// alone says that it wants too little there to share a seek, and run that it wants most of the frames there.
	alone, run bool
}

// noteCompany is given frames in the order in which they lie.
func noteCompany(frames []*frame) {
	at := func(i int) pack.Range { return frames[i].wants[0].Frame }
	for i, f := range frames {
		var others int
		var wanted, from, to uint32 = 0, at(i).Offset, 0
		for j := max(i-crowdFrames, 0); j <= min(i+crowdFrames, len(frames)-1); j++ {
			if frames[j].pack == f.pack && at(j).Offset < at(i).End()+crowdReach && at(i).Offset < at(j).End()+crowdReach {
				others, wanted, from, to = others+len(frames[j].wants), wanted+at(j).Length, min(from, at(j).Offset), at(j).End()
			}
		}
		f.alone = others <= crowdFrames // That counts itself.
		f.run = !f.alone && 2*wanted >= to-from
	}
}

// loneBases has the bases that a read has found lying alone, each with whether it lacks three spares.
type loneBases map[chunk.Name]bool

// note adds those of the frames' chunks that do.
func (lone loneBases) note(v *roster.View, frames []*frame, names []chunk.Name) {
	for _, f := range frames {
		for i := 0; f.alone && lone != nil && i < len(f.wants); i++ {
			lone[names[f.wants[i].name]] = v.Spares(f.pack) < pack.MaxSpares
		}
	}
}

// costTooMuch reports whether the chunks that are made from a patched one had better not be patches on its bases too.
//
// They had if a base lies alone, and the patches around this one are being replaced with it, as they will be again. At the site
// that takes the backup they also had if such a base lacks three spares, since the commit would seek on every node to check it.
func (lone loneBases) costTooMuch(c *patch.Chunk, own company, from cpu.Origin) bool {
	return slices.ContainsFunc(c.Bases, func(base *patch.Chunk) bool {
		thin, alone := lone[base.Name]
		return alone && (own.run || thin && from == cpu.Local)
	})
}
