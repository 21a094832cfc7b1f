package filter

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Cursor is how far each pattern has got along one path. A walk keeps one for
// each open folder, so a file costs one step however deep it lies.
type Cursor struct {
	steps []step
	// at lists the steps that may come next, ascending and so in pattern order.
	at []int
}

// Root returns the cursor of "/".
func (p *Patterns) Root() Cursor {
	c := Cursor{steps: p.steps}
	for _, start := range p.starts {
		c.advance(start)
	}
	return c
}

// advance adds step i, and the steps after any "**" there, which may match nothing.
func (c *Cursor) advance(i int) {
	for ; ; i++ {
		if len(c.at) == 0 || c.at[len(c.at)-1] < i {
			c.at = append(c.at, i)
		}
		if c.steps[i].kind != anyDepth {
			return
		}
	}
}

// Child returns the cursor of the entry name in c's folder.
func (c Cursor) Child(name string) Cursor {
	if len(c.at) == 0 {
		return c
	}
	c = c.AsFolder()
	next := Cursor{steps: c.steps, at: make([]int, 0, len(c.at)+1)}
	lower := toLower(name)
	for _, i := range c.at {
		switch s := &c.steps[i]; {
		case s.kind == anyDepth, s.kind == end:
			next.advance(i)
		case s.fold && (s.spelt(lower) || s.kind == wildcard && s.pattern.MatchLower(lower)),
			!s.fold && (s.spelt(name) || s.kind == wildcard && s.pattern.Match(name)):
			next.advance(i + 1)
		}
	}
	return next
}

// toLower is strings.ToLower, which would make all bytes that are not UTF-8 the same.
func toLower(text string) string {
	if utf8.ValidString(text) {
		return strings.ToLower(text)
	}
	var lower []byte
	for i, r := range text {
		if r == utf8.RuneError && !strings.HasPrefix(text[i:], string(r)) {
			lower = append(lower, text[i])
		} else {
			lower = utf8.AppendRune(lower, unicode.ToLower(r))
		}
	}
	return string(lower)
}

// spelt reports whether s matches a name by being written like it.
func (s *step) spelt(name string) bool { return s.name == name && (s.kind == literal || s.chooses) }

// AsFolder returns c for an entry that has turned out to be a folder.
func (c Cursor) AsFolder() Cursor {
	if !slices.ContainsFunc(c.at, func(i int) bool { return c.steps[i].kind == folder }) {
		return c
	}
	next := Cursor{steps: c.steps, at: slices.Clone(c.at)}
	for k, i := range next.at {
		if c.steps[i].kind == folder {
			next.at[k]++
		}
	}
	next.at = slices.Compact(next.at)
	return next
}

// Matched reports whether the last pattern that matches here is a positive one.
func (c Cursor) Matched() bool {
	for _, i := range slices.Backward(c.at) {
		if s := &c.steps[i]; s.kind == end {
			return !s.negated
		}
	}
	return false
}

// MayMatchBelow reports whether any path below this one could match.
func (c Cursor) MayMatchBelow() bool { return len(c.at) > 0 }

// CancelledBelow reports whether a "!" pattern leads through this folder to something inside it,
// as !/home/ann does through /home.
func (c Cursor) CancelledBelow() bool {
	for _, i := range slices.Backward(c.at) {
		switch s := &c.steps[i]; {
		case s.kind == end:
			return false
		case s.negated && s.begun:
			return true
		}
	}
	return false
}

func (c Cursor) markUsed() {
	for _, i := range c.at {
		if s := &c.steps[i]; s.kind == end {
			s.used = true
		}
	}
}
