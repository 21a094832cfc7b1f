package catalog

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Due returns those of a dataset's surplus copies that every keeper is said to list. Only a reader's pin keeps them for long.
func (sp *Surplus) Due(r kv.Reader, name DatasetName) []record.ID {
	view := sp.viewer(r)
	return slices.DeleteFunc(sp.Of(r, name), func(id record.ID) bool { return !sp.mayGo(view, load(r, id)) })
}
