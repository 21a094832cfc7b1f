// Package filter matches paths against restic's patterns, and reads the files
// that list patterns or paths.
package filter

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/glob"
)

// Patterns is an ordered list of patterns in restic's syntax.
//
// A pattern is a run of path components, each matched as in the shell, where
// "**" stands for any number of components. It may start anywhere in a path
// unless it begins with "/". Matching a folder matches everything below it. A
// pattern that begins with "!" cancels a match by an earlier one. One that
// ends in "/" matches only folders. A pattern also matches the name that is spelt just like it, so a list may hold literal names.
//
// The zero value matches nothing.
type Patterns struct {
	// Relative returns the absolute path that a pattern such as ./x or ../x means.
	// Without it, "." is the root.
	Relative func(pattern string) (string, error)
	// Aliases make a pattern that begins with one path match below another too.
	// They apply to the patterns that are added afterwards.
	Aliases []Alias

	// steps holds every pattern's components, each pattern followed by its end.
	steps []step
	// starts indexes the first step of each pattern.
	starts []int
	given  []*given
}

// Alias says that what lies at the absolute path From is matched at To.
type Alias struct{ From, To string }

// given is a pattern as it was written.
type given struct {
	text          string
	negated, fold bool
	// used is set once a Selector has met a path that it includes.
	used bool
}

type stepKind uint8

const (
	literal  stepKind = iota // one component, equal to text
	wildcard                 // one component that matches pattern, or equals text
	anyDepth                 // any number of components
	folder                   // no component, but the one before must be a folder
	end                      // the end of a pattern
)

type step struct {
	*given
	kind    stepKind
	name    string
	pattern glob.Pattern
	// begun means that the pattern has matched a name on the way to this step.
	begun bool
}

// Add appends a pattern. With ignoreCase, it matches letters of either case.
// It refuses one that can't mean what it seems to.
func (p *Patterns) Add(pattern string, ignoreCase bool) error {
	text, negated := strings.CutPrefix(pattern, "!")
	if text == "" {
		return nil
	}
	text, err := p.interpret(text)
	if err == nil && negated && p.Empty() {
		err = errors.New(`a leading ! cancels an earlier pattern, and there is none; write \! for a name that begins with one`)
	}
	if err != nil {
		return fmt.Errorf("pattern %.300q: %w", pattern, err)
	}
	choices, err := glob.Expand(text)
	if err != nil {
		return err
	}
	g := &given{text: pattern, negated: negated, fold: ignoreCase}
	p.given = append(p.given, g)
	if !slices.Contains(choices, text) {
		choices = append(choices, text) // for a name with braces in it
	}
	for _, choice := range choices {
		for _, spelling := range p.spellings(choice) {
			if err := p.add(g, spelling); err != nil {
				return err
			}
		}
	}
	return nil
}

// spellings returns a pattern, and what the aliases make of it.
func (p *Patterns) spellings(text string) []string {
	if text == "" {
		return nil
	}
	all := []string{text}
	for _, alias := range p.Aliases {
		if below, ok := strings.CutPrefix(text, strings.TrimSuffix(alias.From, "/")+"/"); ok && below != "" {
			all = append(all, alias.To+"/"+below)
		}
	}
	return all
}

// add appends a pattern whose braces have been expanded.
func (p *Patterns) add(g *given, text string) (err error) {
	if g.fold {
		text = strings.ToLower(text)
	}
	var steps []step
	if !filepath.IsAbs(text) && !strings.HasPrefix(filepath.ToSlash(text), "/") {
		steps = append(steps, step{given: g, kind: anyDepth})
	}
	begun := false
	for _, part := range Components(text) {
		s := step{given: g, name: part, begun: begun}
		if part == "**" {
			s.kind = anyDepth
		} else if glob.HasMeta(part) {
			s.kind = wildcard
			if s.pattern, err = glob.Compile(part); err != nil {
				return err
			}
		}
		steps = append(steps, s)
		begun = begun || s.kind != anyDepth
	}
	if len(steps) > 0 && os.IsPathSeparator(text[len(text)-1]) {
		steps = append(steps, step{given: g, kind: folder, begun: begun})
	}
	p.starts = append(p.starts, len(p.steps))
	p.steps = append(append(p.steps, steps...), step{given: g, kind: end})
	return nil
}

// Empty reports whether there are no patterns.
func (p *Patterns) Empty() bool { return len(p.starts) == 0 }

// Unused returns the patterns that have included nothing that a Selector was asked about.
func (p *Patterns) Unused() (texts []string) {
	for _, g := range p.given {
		if !g.used && !g.negated {
			texts = append(texts, g.text)
		}
	}
	return texts
}

// Components splits a local path into the names that a snapshot stores it
// under. A Windows drive becomes a folder: C:\Users is C, Users.
func Components(name string) []string {
	name = filepath.Clean(name)
	if volume := filepath.VolumeName(name); volume != "" {
		name = strings.TrimSuffix(strings.TrimPrefix(volume, `\\?\`), ":") + "/" + name[len(volume):]
	}
	return strings.FieldsFunc(filepath.ToSlash(name), func(r rune) bool { return r == '/' })
}

// Match reports whether the patterns match the absolute path of a folder.
func (p *Patterns) Match(name string) bool { return p.cursor(name).AsFolder().Matched() }

// MayMatchBelow reports whether they could match an absolute path, or anything below it.
func (p *Patterns) MayMatchBelow(name string) bool { return p.cursor(name).MayMatchBelow() }

func (p *Patterns) cursor(name string) Cursor {
	c := p.Root()
	for _, part := range Components(name) {
		c = c.Child(part)
	}
	return c
}
