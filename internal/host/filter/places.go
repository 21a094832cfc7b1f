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
	if len(Components(p.Folder)) > 0 {
		inSnapshot = p.addRests(steps, p.Folder)
	}
	// A name on the way to the target is there by chance, unless the pattern spells out the way from it.
	spans := steps[0].kind == anyDepth && slices.ContainsFunc(steps, func(s step) bool { return s.kind == anyDepth && s.begun })
	if len(Components(p.Target)) > 0 && p.Target != p.Folder && !spans {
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
	alone := Patterns{steps: append(slices.Clone(steps), step{kind: end}), starts: []int{0}}
	names := func(s step) bool { return s.kind != folder && strings.Trim(s.name, "*") != "" }
	for _, i := range alone.cursor(dir).at {
		done, rest := steps[:i], steps[i:]
		if len(rest) == 0 || rest[0].kind == folder || slices.Contains(known, i) {
			continue
		}
		spelt := len(done) == len(Components(dir)) && !slices.ContainsFunc(done, func(s step) bool { return !names(s) })
		if spelt || rest[0].begun && slices.ContainsFunc(rest, names) {
			p.push(rest)
			added = append(added, i)
		}
	}
	return added
}
