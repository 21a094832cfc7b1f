package gate

import (
	"context"
	"errors"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

// A tree is whole if the one before it in its chain is, and so is all by which the two differ. So one proof covers the
// beginning of a chain. It names the packs of all those differences, and trusts nothing but the chain's listed base.

// CheckChains gives up a chain at a tree that differs by over treeItems, and all further chains at chainItems in all.
const treeItems, chainItems = 1 << 13, 1 << 16

var errEnoughItems = errors.New("the chains differ by too much for one check")

// Chain is trees of which each resembles the one before it.
type Chain struct {
	// Base is a listed snapshot that the first resembles, or zero.
	Base  record.ID
	Trees []chunk.Name
	// Next, unless zero, is compared after the last. No proof covers it.
	Next chunk.Name
}

// Difference is the chunks and nodes by which a tree differs from the one before.
type Difference struct{ Held, Missing []manifest.Item }

// Finding is what a check has found of a chain. It says nothing of the trees after those that it describes.
type Finding struct {
	// Proof, unless nil, covers the first trees.
	Proof *Proof
	// Lacking describes the trees that follow.
	Lacking []Difference
	// NoManifest says that the site lacks a node of the tree after those.
	NoManifest bool
}

// Whole returns how many trees the proof covers.
func (p *Proof) Whole() int {
	if p == nil {
		return 0
	}
	return len(p.Earlier) + 1
}

// CheckChains is Check for many trees that differ little. They share their reads and their lookups.
func (g *Gate) CheckChains(ctx context.Context, chains []Chain, after consensus.Position) ([]Finding, error) {
	bases := make([]record.ID, len(chains))
	for i, c := range chains {
		bases[i] = c.Base
	}
	if err := g.prepare(ctx, after, false, bases...); err != nil {
		return nil, err
	}
	proofs, diffs, c := make([]*Proof, len(chains)), make([]manifest.Chain, len(chains)), &checker{Gate: g}
	g.group.View(func(r kv.Reader, at consensus.Position) {
		c.at = at
		for i, chain := range chains {
			if proofs[i], diffs[i].Base = g.beginProof(r, at, chain.Base); proofs[i] != nil && !slices.Contains(chain.Trees, chunk.Name{}) {
				diffs[i].Trees = slices.DeleteFunc(append(slices.Clip(chain.Trees), chain.Next), chunk.Name.IsZero)
			}
		}
	})

	findings := make([]Finding, len(chains))
	counts := make([][]int, len(chains)) // of the items of each tree that has been compared
	var items []manifest.Item
	compared := 0 // of items
	err := manifest.DiffChains(ctx, c, diffs, manifest.ChainVisitor{
		Item: func(chain int, item manifest.Item) error {
			if item.Absent || len(items)-compared == treeItems {
				findings[chain].NoManifest, items = item.Absent && len(counts[chain]) < len(chains[chain].Trees), items[:compared]
				return manifest.ErrEndChain
			}
			items = append(items, item)
			return nil
		},
		Compared: func(chain int) error {
			counts[chain] = append(counts[chain], len(items)-compared)
			if compared = len(items); compared >= chainItems {
				return errEnoughItems
			}
			return nil
		},
	})
	if err != nil && !errors.Is(err, errEnoughItems) {
		return nil, err
	}
	homes, err := c.homes(ctx, items)
	if err != nil {
		return nil, err
	}
	for i := range findings {
		for tree, count := range counts[i] {
			if f := &findings[i]; len(f.Lacking) > 0 || slices.Contains(homes[:count], 0) {
				f.Lacking = append(f.Lacking, differenceOf(items[:count], homes))
			} else if tree < len(chains[i].Trees) {
				f.Proof = proofs[i].extend(chains[i].Trees[tree], homes[:count])
			}
			items, homes = items[count:], homes[count:]
		}
		if p := findings[i].Proof; p != nil {
			slices.Sort(p.Packs)
			p.Packs = slices.Compact(p.Packs)
		}
	}
	return findings, nil
}

// extend has the proof cover its chain's next tree, whose difference is in those packs.
func (p *Proof) extend(tree chunk.Name, packs []packtable.Number) *Proof {
	if !p.Root.IsZero() {
		p.Earlier = append(p.Earlier, p.Root)
	}
	p.Root, p.Packs = tree, append(p.Packs, packs...)
	return p
}

func differenceOf(items []manifest.Item, homes []packtable.Number) (d Difference) {
	for i, item := range items {
		if homes[i] == 0 {
			d.Missing = append(d.Missing, item)
		} else {
			d.Held = append(d.Held, item)
		}
	}
	return d
}
