// Package filter matches paths against restic's patterns, and reads the files
// that list patterns or paths.
package filter

import (
	"path/filepath"
	"strings"

	"meshvault/internal/glob"
)

// Patterns is an ordered list of patterns in restic's syntax.
//
// A pattern is a run of path components, each matched as in the shell, where
// "**" stands for any number of components. It may start anywhere in a path
// unless it begins with "/". Matching a folder matches everything below it. A
// pattern that begins with "!" cancels a match by an earlier one.
//
// The zero value matches nothing.
type Patterns struct {
	// steps holds every pattern's components, each pattern followed by its end.
	steps []step
	// starts indexes the first step of each pattern.
	starts []int
}

type stepKind uint8

const (
	literal   stepKind = iota // one component, equal to text
	wildcard                  // one component that matches pattern
	anyDepth                  // any number of components
	matched                   // the end of a pattern
	cancelled                 // the end of a pattern that began with "!"
)

type step struct {
	kind    stepKind
	text    string
	pattern glob.Pattern
	fold    bool
}

// Add appends a pattern. With ignoreCase, it matches letters of either case.
func (p *Patterns) Add(pattern string, ignoreCase bool) error {
	text, negated := strings.CutPrefix(pattern, "!")
	if text == "" {
		return nil
	}
	if ignoreCase {
		text = strings.ToLower(text)
	}
	choices, err := glob.Expand(text)
	for _, choice := range choices {
		if err == nil && choice != "" {
			err = p.add(choice, negated, ignoreCase)
		}
	}
	return err
}

// add appends a pattern whose braces have been expanded.
func (p *Patterns) add(text string, negated, ignoreCase bool) (err error) {
	var steps []step
	if !filepath.IsAbs(text) && !strings.HasPrefix(filepath.ToSlash(text), "/") {
		steps = append(steps, step{kind: anyDepth})
	}
	for _, part := range Components(text) {
		s := step{text: part, fold: ignoreCase}
		if part == "**" {
			s.kind = anyDepth
		} else if glob.HasMeta(part) {
			s.kind = wildcard
			if s.pattern, err = glob.Compile(part); err != nil {
				return err
			}
		}
		steps = append(steps, s)
	}
	end := step{kind: matched}
	if negated {
		end.kind = cancelled
	}
	p.starts = append(p.starts, len(p.steps))
	p.steps = append(append(p.steps, steps...), end)
	return nil
}

// Empty reports whether there are no patterns.
func (p *Patterns) Empty() bool { return len(p.starts) == 0 }

// Components splits a local path into the names that a snapshot stores it
// under. A Windows drive becomes a folder: C:\Users is C, Users.
func Components(name string) []string {
	name = filepath.Clean(name)
	if volume := filepath.VolumeName(name); volume != "" {
		name = strings.TrimSuffix(strings.TrimPrefix(volume, `\\?\`), ":") + "/" + name[len(volume):]
	}
	return strings.FieldsFunc(filepath.ToSlash(name), func(r rune) bool { return r == '/' })
}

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
		c.reach(start)
	}
	return c
}

// Match reports whether the patterns match an absolute path.
func (p *Patterns) Match(name string) bool {
	c := p.Root()
	for _, part := range Components(name) {
		c = c.Child(part)
	}
	return c.Matched()
}

// reach adds step i, and the steps after any "**" there, which may match nothing.
func (c *Cursor) reach(i int) {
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
	next := Cursor{steps: c.steps, at: make([]int, 0, len(c.at)+1)}
	lower := strings.ToLower(name)
	for _, i := range c.at {
		s, subject := c.steps[i], name
		if s.fold {
			subject = lower
		}
		switch s.kind {
		case literal:
			if s.text == subject {
				next.reach(i + 1)
			}
		case wildcard:
			if s.fold && s.pattern.MatchLower(subject) || !s.fold && s.pattern.Match(subject) {
				next.reach(i + 1)
			}
		case anyDepth, matched, cancelled:
			next.reach(i)
		}
	}
	return next
}

// Matched reports whether the last pattern that matches here is a positive one.
func (c Cursor) Matched() bool {
	result := false
	for _, i := range c.at {
		if kind := c.steps[i].kind; kind >= matched {
			result = kind == matched
		}
	}
	return result
}

// MayMatchBelow reports whether any path below this one could match.
func (c Cursor) MayMatchBelow() bool { return len(c.at) > 0 }
