package front

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// endings counts files by how their names end, for up to maxEndings kinds.
type endings map[manifest.Ending]int

func (e endings) add(name string) {
	if ending := manifest.EndingOf(name); len(e) < maxEndings || e[ending] > 0 {
		e[ending]++
	}
}

// piles recognises files that gather in a folder, as they did before, while others come and go beside them.
type piles struct {
	nodes chunk.Source
	// gone counts the files that have left some old folders, and listed all those of the folders that have been read.
	gone, listed map[chunk.Name]endings
	// err is the first failure to read a folder.
	err error
}

func newPiles(nodes chunk.Source, vanished []fate) *piles {
	p := &piles{nodes: nodes, gone: map[chunk.Name]endings{}, listed: map[chunk.Name]endings{}}
	for _, first := range vanished {
		p.gone[first.File.Folder.Tree] = endings{}
	}
	return p
}

func (p *piles) addGone(was *manifest.Versions) {
	if gone := p.gone[was.Folder.Tree]; gone != nil {
		gone.add(was.Name)
	}
}

func (p *piles) list(ctx context.Context, folder chunk.Name) endings {
	if p.listed[folder] == nil && p.err == nil {
		p.listed[folder] = endings{}
		for e, err := range manifest.Entries(ctx, p.nodes, folder) {
			if p.err = err; err != nil {
				break
			}
			if e.Type == manifest.File {
				p.listed[folder].add(e.Name)
			}
		}
	}
	return p.listed[folder]
}

// dwindled returns how many fewer files end like was in the folder of now than did in its own.
func (p *piles) dwindled(ctx context.Context, was, now *manifest.Versions) int {
	leaving := manifest.EndingOf(was.Name)
	return p.list(ctx, was.Folder.Tree)[leaving] - p.list(ctx, now.Folder.Tree)[leaving]
}

// beside reports whether now has merely joined its kind in the folder that was has left. Ransomware may use an ending
// that is there already, so the files like was must also have been renewed: all of them, if it is usual for
// the job that they go, or else most, and then at least twice as many must have left.
func (p *piles) beside(ctx context.Context, was, now *manifest.Versions, usual bool) bool {
	staying := manifest.EndingOf(now.Name)
	before := p.list(ctx, was.Folder.Tree)[staying]
	if before == 0 || len(now.Folder.Old) == 0 {
		return false
	}
	grown, dwindled := p.list(ctx, now.Folder.Tree)[staying]-before, p.dwindled(ctx, was, now)
	return grown > 0 && (usual && dwindled <= 0 || 2*max(grown, dwindled) <= p.gone[was.Folder.Tree][manifest.EndingOf(was.Name)])
}
