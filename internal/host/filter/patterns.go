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
// ends in "/" or "/**" matches only folders. One that chooses also matches the name that is spelt
// just like it, so a list of files to restore may hold literal names. One that leaves out does not.
//
// The zero value matches nothing.
type Patterns struct {
	// LeavesOut says that a match leaves a path out, so that it is the "!" patterns that choose.
	LeavesOut bool
	// Folder and Target, if set, are the absolute paths that the root stands for in a
	// snapshot and on this machine. A pattern may spell out either.
	Folder, Target string
	// Relative returns the absolute path that a pattern such as ./x or ../x means.
	// Without it, "." is the root.
	Relative func(pattern string) (string, error)
	// Elsewhere says that Relative doesn't start in the working folder. A pattern that chooses then counts from there too.
	Elsewhere bool
	// Aliases make a pattern that begins with one path match below another too.
	// They apply to the patterns that are added afterwards.
	Aliases []Alias

	// steps holds every pattern's components, each pattern followed by its end.
	steps []step
	// starts indexes the first step of each pattern.
	starts []int
	given  []*given
	// viaTarget has the starts that come from reading a pattern as a path in Target.
	viaTarget map[int]bool
}

// given is a pattern as it was written.
type given struct {
	text                   string
	negated, fold, chooses bool
	// used is set once a Selector has met a path that it includes.
	used bool
}

type stepKind uint8

const (
	literal  stepKind = iota // one component, equal to text
	wildcard                 // one component that matches pattern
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
	err := checkForMistakes(text)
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
	g := &given{text: pattern, negated: negated, fold: ignoreCase, chooses: p.LeavesOut == negated}
	p.given = append(p.given, g)
	if g.chooses && !slices.Contains(choices, text) {
		choices = append(choices, text) // for a name with braces in it
	}
	for _, choice := range choices {
		if g.chooses && p.Elsewhere && dots(choice) != "" {
			if here, err := Absolute(choice); err == nil {
				choices = append(choices, here)
			}
		}
	}
	for _, choice := range withLiteralDollars(choices) {
		meanings, err := p.interpret(choice)
		if err != nil {
			return fmt.Errorf("pattern %.300q: %w", pattern, err)
		}
		for i, meaning := range meanings {
			steps, err := compile(g, meaning.text)
			if err != nil {
				return err
			}
			if meaning.local {
				p.addRests(steps, p.Target)
			} else {
				p.push(steps)
				p.addBelowRoot(steps)
				if i == 0 { // The others are spelt with aliases already.
					p.addBelowAliases(steps)
				}
			}
		}
	}
	return nil
}

// compile returns the steps of a pattern whose braces have been expanded, without its end.
func compile(g *given, text string) (steps []step, err error) {
	if g.fold {
		text = toLower(text)
	}
	if !filepath.IsAbs(text) && !strings.HasPrefix(filepath.ToSlash(text), "/") {
		steps = append(steps, step{given: g, kind: anyDepth})
	}
	begun := false
	parts := Components(text)
	if len(parts) == 0 { // the root, with all in it
		return []step{{given: g, kind: anyDepth}}, nil
	}
	for _, part := range parts {
		s := step{given: g, name: part, begun: begun}
		if part == "**" {
			s.kind = anyDepth
		} else if glob.HasMeta(part) {
			s.kind = wildcard
			if s.pattern, err = glob.Compile(part); err != nil {
				return nil, err
			}
		}
		steps = append(steps, s)
		begun = begun || s.kind != anyDepth
	}
	if os.IsPathSeparator(text[len(text)-1]) {
		steps = append(steps, step{given: g, kind: folder, begun: begun})
	}
	return steps, nil
}

// push appends a pattern's steps. A final "**" becomes a final slash: it asks for
// a folder before it, and a folder's match covers what is below anyway.
func (p *Patterns) push(steps []step) {
	g, n := steps[0].given, len(steps)
	for n > 0 && (steps[n-1].kind == anyDepth || steps[n-1].kind == folder) {
		n--
	}
	if n > 0 && n < len(steps) {
		steps = append(steps[:n:n], step{given: g, kind: folder, begun: true})
	}
	p.starts = append(p.starts, len(p.steps))
	p.steps = append(append(p.steps, steps...), step{given: g, kind: end})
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
