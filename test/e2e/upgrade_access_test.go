//go:build linux

package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// through returns a copy of a profile of a mesh's only site, with the address of one node.
func (w *world) through(profile string, n *mesh.Node) string {
	loaded, err := config.LoadProfile(profile)
	w.check(err)
	loaded.Sites[0].Nodes = []string{n.Address}
	path := filepath.Join(w.t.TempDir(), "profile")
	w.check(loaded.Save(path))
	return path
}

func TestANodesRevocationFromBeforeAnUpgradeEndsWhatItsAdministratorsIssued(t *testing.T) {
	w, install := startPrevious(t, 1, 4, "0s")
	site := w.Sites[0]
	stolen, sound := site.Nodes[3], site.Nodes[0]
	issue := func(by string, n *mesh.Node, args ...string) string {
		return w.through(w.grant(append(args, "--site", site.Name, "--profile", w.through(by, n))...), sound)
	}
	exit := func(profile string) int { return harness.Run(t, site, nil, "snapshots", "--profile", profile).Exit }
	ada := issue(w.Profile, stolen, "operator", "add", "ada", "--role", "admin")
	bo := issue(ada, sound, "operator", "add", "bo", "--role", "admin")
	remo := issue(bo, sound, "operator", "add", "remo", "--role", "restorer")
	host := issue(ada, sound, "host", "add", "web")
	bystander := issue(w.Profile, sound, "operator", "add", "vera", "--role", "viewer")
	w.eventually("the node to register", func() bool {
		var listed []api.Credential
		return site.Ask(w.ctx, &listed, "credential", "list", "node", stolen.Name) == nil && len(listed) == 1
	})
	stolen.Stop()
	w.say(0, "credential", "revoke", "node", stolen.Name)

	install("")
	w.upgrade(site.Nodes[:3]...)
	w.eventually("the operators to be refused", func() bool { return exit(ada) == 12 && exit(bo) == 12 && exit(remo) == 12 })
	if exit(host) != 0 || exit(bystander) != 0 {
		t.Error("more was revoked than a node's revocation covers")
	}
	log, _ := w.say(0, "audit", "access/revoke")
	w.contains(log, "admin bo", "restorer remo")
}

func TestChangesAtAnOldAndAnUpgradedSiteAreBothKept(t *testing.T) {
	w, install := startPrevious(t, 2, 3, "0s")
	early, late := w.Sites[0], w.Sites[1]
	set := func(site *mesh.Site, name, days string) {
		w.run(site, "policy", "set", name, "--host", "*", "--keep-daily", days)
	}
	shows := func(want string) {
		for _, site := range w.Sites {
			w.eventually(site.Name+" to list "+want, func() bool {
				var all api.Policies
				got := ""
				if site.Ask(w.ctx, &all, "policy", "list") == nil {
					for _, p := range all.Policies {
						got += fmt.Sprint(p.Name, "=", p.Keep[api.Daily], " ")
					}
				}
				return got == want+" "
			})
		}
	}
	set(early, "both", "5")
	set(early, "one", "5")
	shows("both=5 one=5")
	kill(early.Nodes...)
	set(late, "both", "9")

	install("")
	w.heal(early)
	for range 20 { // so that its clock is the higher
		set(early, "both", "1")
	}
	set(early, "one", "1")
	w.upgrade(late.Nodes...)
	shows("both=1 both=9 one=1")
	w.contains(strings.Join(w.heal(late).Warnings, "\n"), "policy both was changed")
	set(late, "both", "7")
	shows("both=7 one=1")
}
