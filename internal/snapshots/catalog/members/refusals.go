package members

import (
	"cmp"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// EverRuled reports whether the mesh has had a placement rule. A site may then lack old data although it has never lost any.
func EverRuled(r kv.Reader) bool { return len(RulePositions(r)) > 0 }

// AnyFence reports whether some rule has a fence.
func AnyFence(r kv.Reader) bool {
	return slices.ContainsFunc(Rules(r), func(rule Rule) bool { return len(rule.Only) > 0 })
}

// OutsideSomeFence reports whether the fence of some rule leaves a site out.
func OutsideSomeFence(r kv.Reader, site string) bool {
	return slices.ContainsFunc(Rules(r), func(rule Rule) bool { return len(rule.Only) > 0 && !slices.Contains(rule.Only, site) })
}

// Fenced reports whether a host has a fence, so that no record may name its files.
func Fenced(r kv.Reader, host string) bool { return Placement{rules: Rules(r)}.Of(host).Fenced }

// MustKeep refuses work that only a host's keepers do, unless this site is one.
func (mesh Mesh) MustKeep(r kv.Reader, host string) error {
	share := mesh.Placement(r).Of(host)
	if len(share.Rules) == 0 || share.Keeps(mesh.Site) {
		return nil
	}
	return rpc.Errorf(rpc.Elsewhere, "site %s does not keep host %s; its keepers are %s", mesh.Site, host, cmp.Or(strings.Join(share.Keepers, ", "), "none"))
}
