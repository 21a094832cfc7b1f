package domain

import "github.com/meshvault/meshvault/internal/format/pack"

// Outlasts returns how many of a site's nodes may stop at once. Its packs have that many parity shards,
// and its voters and the copies of its index must do without as many.
func Outlasts(nodes int) int {
	if nodes < 7 {
		return pack.Spares
	}
	return pack.MaxSpares
}
