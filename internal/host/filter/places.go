package filter

import (
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/glob"
)

// Alias says that what lies at the absolute path From is matched at To.
type Alias struct{ From, To string }

// spellings returns a pattern, and what the aliases make of it.
func (p *Patterns) spellings(text string) []string {
	all := []string{text}
	for _, alias := range p.Aliases {
		from := strings.TrimSuffix(alias.From, "/") + "/"
		for _, prefix := range slices.Compact([]string{from, glob.Quote(from)}) {
			if below, ok := strings.CutPrefix(text, prefix); ok && below != "" {
				all = append(all, glob.Quote(alias.To)+"/"+below)
			}
		}
	}
	return all
}

// addBelowRoot adds what is left of a pattern once it has matched the folders that the root stands for.
func (p *Patterns) addBelowRoot(steps []step) {
	var inSnapshot []int
	if p.Folder != "" && len(Components(p.Folder)) > 0 {
		inSnapshot = p.addRests(steps, p.Folder)
	}
	// A name on the way to the target is there by chance, unless the pattern spells out the way from it.
	byChance := steps[0].kind == anyDepth && slices.ContainsFunc(steps, spans)
	if p.Target != "" && len(Components(p.Target)) > 0 && p.Target != p.Folder && !byChance {
		before := len(p.starts)
		p.addRests(steps, p.Target, inSnapshot...)
		if p.viaTarget == nil {
			p.viaTarget = map[int]bool{}
		}
		for _, start := range p.starts[before:] {
			p.viaTarget[start] = true
		}
	}
}

// addRests adds what is left of a pattern below dir. It adds nothing that would cover
// everything only because of where dir lies, as tmp, /mnt/** and /*/* could.
// It returns the steps at which those rests begin, and skips the ones that are known already.
func (p *Patterns) addRests(steps []step, dir string, known ...int) (added []int) {
	for _, i := range stepsAfter(steps, dir) {
		done, rest := steps[:i], steps[i:]
		if len(rest) == 0 || rest[0].kind == folder || slices.Contains(known, i) {
			continue
		}
		if spells(done, dir) || rest[0].begun && slices.ContainsFunc(rest, names) {
			p.push(rest)
			added = append(added, i)
		}
	}
	return added
}

// addBelowAliases adds what is left of a pattern that names both the end of a real path and something below it.
func (p *Patterns) addBelowAliases(steps []step) {
	for _, alias := range p.Aliases {
		for _, i := range stepsAfter(steps, alias.From) {
			done, rest := steps[:i], steps[i:]
			// A bare * or .* was not written for the folder of a frozen copy.
			if i == 0 || strings.Trim(done[i-1].name, ".*") == "" || !slices.ContainsFunc(rest, names) || !spells(done, alias.From) && slices.ContainsFunc(steps[:i+1], spans) {
				continue
			}
			var way []step
			for _, name := range Components(alias.To) {
				if rest[0].fold {
					name = toLower(name)
				}
				way = append(way, step{given: rest[0].given, name: name, begun: way != nil})
			}
			p.push(append(way, rest...))
		}
	}
}

// stepsAfter returns the steps of a pattern that may come next below dir.
func stepsAfter(steps []step, dir string) []int {
	alone := Patterns{steps: append(slices.Clone(steps), step{kind: end}), starts: []int{0}}
	return alone.cursor(dir).at
}

func names(s step) bool { return s.kind != folder && strings.Trim(s.name, "*") != "" }

func spans(s step) bool { return s.kind == anyDepth && s.begun }

// spells reports whether steps that have matched dir name each of its folders.
func spells(steps []step, dir string) bool {
	return len(steps) == len(Components(dir)) && !slices.ContainsFunc(steps, func(s step) bool { return !names(s) })
}
