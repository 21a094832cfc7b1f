package zstandard

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/klauspost/compress/zstd"
)

// Guess is a way in which a piece may have been written.
type Guess struct {
	Encoder Encoder
	Setting
}

// Guesses returns those that fit the header of a piece that was opened ToRemake, the usual levels first.
func (p *Piece) Guesses(encoders []Encoder) (all []Guess) {
	var sized Mode
	if p.head.sized && p.whole {
		sized = Sized
	}
	for _, level := range []int{3, 1, 9, 6, 5, 2, 4, 7, 10, 12, 8, 11} {
		for _, e := range encoders {
			add := func(level int, mode Mode) { all = append(all, Guess{e, Setting{level, mode}}) }
			switch fits := p.head.WindowLog == windowLogs[level]; {
			case e.Path == "":
				// The library's windows are of 4 MiB and more, or as small as the content.
				if l, ok := map[int]zstd.EncoderLevel{3: zstd.SpeedDefault, 1: zstd.SpeedFastest, 9: zstd.SpeedBetterCompression}[level]; ok &&
					!p.from.Inside && (p.whole || p.head.WindowLog >= maxJobWindowLog) {
					add(int(l), sized)
				}
			case p.from.Inside:
				if fits && len(p.from.History) == (Setting{Level: level}).history() {
					add(level, LaterJob)
				}
			case fits || p.head.single && p.head.WindowLog < windowLogs[level]:
				add(level, sized)
				add(level, sized|OneThread)
			}
		}
	}
	return all
}

// Prefer moves a guess that was right before to the front.
func Prefer(guesses []Guess, right Guess) {
	rank := func(g Guess) int {
		if g.Encoder == right.Encoder && g.Level == right.Level {
			return int((g.Mode ^ right.Mode) & OneThread)
		}
		return 2
	}
	slices.SortStableFunc(guesses, func(a, b Guess) int { return cmp.Compare(rank(a), rank(b)) })
}

// LongestTrial bounds the content that Begins compresses.
const LongestTrial = 8 << 20

// Trial returns how much content Begins compresses.
func (p *Piece) Trial() int { return p.trialOf(p.lastTelling) }

func (p *Piece) trialOf(block int) int { return len(p.from.History) + (block+2)*maxBlock + lookAhead }

// Begins reports whether a guess may be right, by the piece's telling blocks. data are the bytes from which it was opened.
func (p *Piece) Begins(ctx context.Context, g Guess, data []byte) bool {
	if len(p.Content) <= p.Trial() || p.head.single {
		return true // The size chooses the tables, and there is little to save.
	}
	g.Mode &^= Sized
	out, err := g.Encoder.Run(ctx, nil, g.Setting, p.Content[:p.Trial()])
	return err == nil && !slices.ContainsFunc(p.telling, func(at [2]int) bool { return !bytes.Contains(out, data[at[0]:at[1]]) })
}

// Missed takes what a wrong guess has written. The first block that this lacks becomes a telling one, if it is within a trial's reach.
// Neighbouring levels often write the same first block, and so would all be run in full.
func (p *Piece) Missed(written, data []byte) {
	if len(p.telling) == 0 {
		return
	}
	start := p.telling[0][0]
	ends, _ := blockEnds(data[start:])
	for i, from := 0, start; i < len(ends) && p.trialOf(i) < min(len(p.Content), LongestTrial); i++ {
		to := start + ends[i]
		var found bool
		if _, written, found = bytes.Cut(written, data[from:to]); !found {
			p.telling, p.lastTelling = append(p.telling, [2]int{from, to}), max(p.lastTelling, i)
			return
		}
		from = to
	}
}
