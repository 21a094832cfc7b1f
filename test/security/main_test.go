//go:build linux

// Package security_test checks each claim of docs/security.md against real
// nodes, through the command line and, where that is too polite, the API.
package security_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
)

const (
	exitFailed = 1
	exitDenied = 12
)

func TestMain(m *testing.M) { harness.Main(m) }

// start runs a mesh of three-node sites, and returns its first administrator.
func start(t *testing.T, sites int) (*mesh.Mesh, user) {
	t.Helper()
	m := harness.Start(t, mesh.Config{Sites: sites, Trash: "0s"})
	return m, user{t, m.Profile, m.Sites[0]}
}

// user runs commands with one profile at one site.
type user struct {
	t       *testing.T
	profile string
	site    *mesh.Site
}

func (u user) at(site *mesh.Site) user { return user{u.t, u.profile, site} }

func (u user) env() []string { return []string{"MESHVAULT_PROFILE=" + u.profile} }

func (u user) run(args ...string) proc.Result {
	u.t.Helper()
	return harness.Run(u.t, u.site, u.env(), args...)
}

// exits runs a command that must end with the given code.
func (u user) exits(code int, args ...string) proc.Result {
	u.t.Helper()
	return harness.Exits(u.t, code, u.site, u.env(), args...)
}

// ask runs a command that must succeed, and decodes its output.
func ask[T any](u user, args ...string) (reply T) {
	u.t.Helper()
	harness.Check(u.t, json.Unmarshal(u.exits(0, args...).LastLine(), &reply))
	return reply
}

// grant runs a command that writes a profile, and returns its holder.
func (u user) grant(args ...string) user {
	u.t.Helper()
	u2 := user{u.t, u.newPath(), u.site}
	u.exits(0, append(args, "--out", u2.profile)...)
	return u2
}

func (u user) newPath() string { return filepath.Join(u.t.TempDir(), "new") }

func (u user) accepted() bool { return u.run("snapshots").Exit == 0 }

func (u user) denied() bool { return u.run("snapshots").Exit == exitDenied }

// backup saves one file with the given content, at every site that runs.
func (u user) backup(content string, flags ...string) (id, path string) {
	u.t.Helper()
	path = u.newPath()
	harness.Check(u.t, os.WriteFile(path, []byte(content), 0o600))
	return ask[struct{ ID string }](u, append([]string{"backup", path}, flags...)...).ID, path
}

// restores checks that the user gets the file back.
func (u user) restores(id, path, content string) {
	u.t.Helper()
	target := u.newPath()
	u.exits(0, "restore", id, "--target", target)
	if got, err := os.ReadFile(filepath.Join(target, path)); err != nil || string(got) != content {
		u.t.Fatalf("restored %q, %v; want %q", got, err, content)
	}
}

func (u user) load() *config.Profile {
	u.t.Helper()
	profile, err := config.LoadProfile(u.profile)
	harness.Check(u.t, err)
	return profile
}

// connect returns the user's own connection to the site's API.
func (u user) connect() *client.Site {
	u.t.Helper()
	profile := u.load()
	sites, err := profile.Choose(u.site.Name)
	harness.Check(u.t, err)
	c := rpc.NewClient(profile.Credentials, rpc.Options{Site: u.site.Name})
	u.t.Cleanup(c.Close)
	return client.New(u.site.Name, c, sites[0].Nodes)
}

func (u user) resolve(id string) api.SnapshotInfo {
	u.t.Helper()
	resp, err := u.connect().Resolve(u.t.Context(), api.ResolveRequest{Spec: id})
	harness.Check(u.t, err)
	return resp.Snapshot
}

// awaitNewestFormat waits until the user's site may use all that this release can do.
func (u user) awaitNewestFormat() {
	u.t.Helper()
	harness.Eventually(u.t, "the newest format", func() bool {
		var status api.SiteStatus
		return json.Unmarshal(u.run("status").LastLine(), &status) == nil && status.Formats.BetweenSites == version.Latest
	})
}
