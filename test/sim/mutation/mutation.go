// Package mutation holds the safeguards that can be taken out of a simulation's
// build, to measure whether the simulation would notice their absence.
package mutation

import (
	"context"
	_ "embed"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/meshvault/meshvault/test/sim/overlay"
)

//go:embed mutations.toml
var table []byte

// Mutation takes out one safeguard.
type Mutation struct {
	Name, Removes string
	// Harm matches the violations that show it.
	Harm *regexp.Regexp
	// Covered says that other safeguards stand behind this one, so that it does no harm alone.
	Covered bool
	// With names the mutations that are in force along with it.
	With []string
	// World, if set, is the kind of world in which it is hunted. Others find it rarely or never.
	World string
	Edit  []overlay.Edit
}

// Choose returns the mutations with these names, or with none all of them.
func Choose(names []string) ([]Mutation, error) {
	var file struct{ Mutation []Mutation }
	if err := toml.Unmarshal(table, &file); err != nil || len(names) == 0 {
		return file.Mutation, err
	}
	var chosen []Mutation
	for _, name := range names {
		i := slices.IndexFunc(file.Mutation, func(m Mutation) bool { return m.Name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no mutation %q: see test/sim/mutation/mutations.toml", name)
		}
		chosen = append(chosen, file.Mutation[i])
	}
	return chosen, nil
}

// Planted names all that is in force when the mutation is.
func (m Mutation) Planted() []string { return append([]string{m.Name}, m.With...) }

// Edits returns the edits that put every mutation into a build, each waiting to be
// planted. It fails if the code has moved on from any.
func Edits(ctx context.Context) ([]overlay.Edit, error) {
	all, err := Choose(nil)
	if err != nil {
		return nil, err
	}
	edits := []overlay.Edit{{File: "test/sim/point/point.go", Old: "Mutable = false", New: "Mutable = true"}}
	for _, m := range all {
		for _, e := range m.Edit {
			e.New = strings.ReplaceAll(e.New, "planted", fmt.Sprintf("simpoint.Planted(%q)", m.Name))
			edits = append(edits, e)
		}
		if err := overlay.Check(ctx, edits); err != nil {
			return nil, fmt.Errorf("the mutation %s needs updating: %w", m.Name, err)
		}
	}
	return edits, nil
}
