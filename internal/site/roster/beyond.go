package roster

import "github.com/meshvault/meshvault/internal/site/packtable"

// Beyond reports whether the members, up or not, have too few good shards of a shape.
func (v *View) Beyond(shape packtable.Shape) bool {
	held := 0
	for _, id := range shape.Holders {
		if v.Node(id) != nil {
			held++
		}
	}
	return held < shape.Data
}
