package verify

import (
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// needsRetracing reports whether the pack table could not say where the chunks of a
// snapshot are if its manifest were lost, as after an upgrade from the first release.
func needsRetracing(cat *catalog.Catalog, r kv.Reader) bool {
	counts := cat.Snapshots.Counts(r)
	return packtable.Untraced(r) || !packtable.Tracking(r) && counts.Visible+counts.Trashed > 0
}

// mayRetrace reports whether every snapshot that has been whole here still is, so that no earlier loss matters.
func mayRetrace(cat *catalog.Catalog, r kv.Reader) bool {
	return packtable.Summarize(r).Unaudited == 0 && AllHealed(cat, r)
}

func retrace(cat *catalog.Catalog) consensus.Command[rpc.Empty, rpc.Empty] {
	return consensus.Change("verify.retrace", func(tx kv.Tx, _ *rpc.Empty) error {
		if needsRetracing(cat, tx) && mayRetrace(cat, tx) {
			packtable.Retrace(tx)
		}
		return nil
	})
}

func (v *Verifier) looks(is func(*catalog.Catalog, kv.Reader) bool) (yes bool) {
	v.Group.Look(func(r kv.Reader) { yes = is(v.Catalog, r) })
	return yes
}
