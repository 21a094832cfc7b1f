package members

import (
	"slices"

	"github.com/meshvault/meshvault/internal/site/kv"
)

// Placement says which sites keep a host's snapshots and buckets. Code about data asks it, and not for the
// members, which the linter enforces. Every member keeps every host.
type Placement struct{ sites []string }

// PlacementAmong returns the placement in a mesh of these members, which are in order.
func PlacementAmong(sites ...string) Placement { return Placement{sites} }

// Placement reads the placement, for a caller that asks about many hosts.
func (mesh Mesh) Placement(r kv.Reader) Placement { return PlacementAmong(mesh.MemberNames(r)...) }

// RecordedPlacement is the placement by the records alone, which is all that a command may go by.
func RecordedPlacement(r kv.Reader) Placement { return PlacementAmong(Unretired(AllRecorded(r))...) }

// Keepers returns the sites that keep a host's data, by name. The caller may change the slice.
func (mesh Mesh) Keepers(r kv.Reader, host string) []string { return mesh.Placement(r).Keepers(host) }

// Keepers returns the sites that keep a host's data, by name. The caller may change the slice.
func (p Placement) Keepers(string) []string { return slices.Clone(p.sites) }

// AllKeepers returns the sites that keep some host's data, by name. The caller may change the slice.
func (p Placement) AllKeepers() []string { return slices.Clone(p.sites) }

// Equal reports whether every host has the same keepers in both.
func (p Placement) Equal(other Placement) bool { return slices.Equal(p.sites, other.sites) }
