//go:build linux

package security_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/harness"
)

const secret = "payroll for March, which only one host has"

// rogue is a host that speaks the API by hand.
type rogue struct {
	t    *testing.T
	name string
	site *client.Site
}

func (r rogue) upload(data []byte) api.Receipt {
	r.t.Helper()
	req := api.UploadRequest{Host: r.name, Key: record.NewKey(), Names: []chunk.Name{chunk.Sum(data)}}
	req.Parts = block.Encodings(block.Build([]chunk.Chunk{{Name: req.Names[0], Data: data}}))
	resp, err := client.Call(r.t.Context(), r.site, api.Upload, &req)
	harness.Check(r.t, err)
	return api.Receipt{Names: req.Names, MAC: resp.MAC}
}

// claim uploads a tree with one file that refers to content, but not the content.
func (r rogue) claim(content string) *api.CommitRequest {
	r.t.Helper()
	req := &api.CommitRequest{Host: r.name, Dataset: "default", Key: record.NewKey()}
	dir := manifest.NewDirBuilder(nil, func(node manifest.Node) error {
		req.Receipts = append(req.Receipts, r.upload(node.Data))
		return nil
	})
	size := uint64(len(content))
	extent := manifest.Extent{Name: chunk.Sum([]byte(content)), Size: size, Cut: manifest.CutOf([]byte(content))}
	harness.Check(r.t, dir.Add(&manifest.Entry{Name: "loot", Type: manifest.File, Content: manifest.Content{Size: size, Extents: []manifest.Extent{extent}}}))
	var err error
	req.Root, err = dir.Finish()
	harness.Check(r.t, err)
	return req
}

func (r rogue) commit(req *api.CommitRequest) (*api.CommitResponse, error) {
	return client.Call(r.t.Context(), r.site, api.Commit, req)
}

func TestHostsAreKeptApart(t *testing.T) {
	t.Parallel()
	_, admin := start(t, 1)
	victim, thief := admin.grant("host", "add", "victim"), admin.grant("host", "add", "thief")
	theirs, path := victim.backup(secret)
	own, _ := thief.backup("nothing of note")
	theirInfo, ownInfo := victim.resolve(theirs), thief.resolve(own)

	t.Run("a host sees only its own snapshots", func(t *testing.T) {
		thief := user{t, thief.profile, thief.site}
		if listed := ask[[]struct{ ID string }](thief, "snapshots"); len(listed) != 1 || listed[0].ID != own {
			t.Errorf("it sees %v", listed)
		}
		thief.exits(exitDenied, "snapshots", "--host", "victim")
		thief.exits(exitDenied, "backup", path, "--host", "victim")
	})

	t.Run("another host's snapshot looks like none", func(t *testing.T) {
		thief := user{t, thief.profile, thief.site}
		answer := func(id string) string {
			return strings.ReplaceAll(string(thief.exits(exitFailed, "restore", id, "--target", thief.newPath()).Stderr), id, "ID")
		}
		if existing, absent := answer(theirs), answer(strings.Repeat("0", 63)+"1"); existing != absent {
			t.Errorf("%q differs from %q", existing, absent)
		}
		if _, err := thief.connect().Source(theirInfo.ID).Get(t.Context(), []chunk.Name{theirInfo.Snapshot.Root}); rpc.CodeOf(err) != rpc.NotFound {
			t.Errorf("a read gave %v", err)
		}
	})

	t.Run("a chunk's name is no key to it", func(t *testing.T) {
		names := []chunk.Name{chunk.Sum([]byte(secret)), theirInfo.Snapshot.Root}
		for _, reader := range []struct {
			user
			snapshot record.ID
			gets     bool
		}{{victim, theirInfo.ID, true}, {thief, ownInfo.ID, false}} {
			got, err := reader.connect().Source(reader.snapshot).Get(t.Context(), names)
			if err != nil || (got[0] != nil) != reader.gets || (got[1] != nil) != reader.gets {
				t.Errorf("%s got %q, %v", reader.load().Credentials.Identity(), got, err)
			}
		}
	})

	t.Run("a commit can neither take nor test for a chunk", func(t *testing.T) {
		r := rogue{t, "thief", thief.connect()}
		for _, content := range []string{secret, "something that nobody has"} {
			resp, err := r.commit(r.claim(content))
			if err != nil || resp.Snapshot != nil || !slices.Equal(resp.Missing, []chunk.Name{chunk.Sum([]byte(content))}) {
				t.Errorf("claiming %q gave %+v, %v", content, resp, err)
			}
		}
		tricks := map[string]func(*api.CommitRequest){
			"their base": func(req *api.CommitRequest) { req.Base = theirInfo.ID },
			"their root": func(req *api.CommitRequest) { req.Root = theirInfo.Snapshot.Root },
			"their key":  func(req *api.CommitRequest) { req.Key, req.Root = theirInfo.Snapshot.Key, theirInfo.Snapshot.Root },
			"their receipt": func(req *api.CommitRequest) {
				req.Receipts = append(req.Receipts, rogue{t, "victim", victim.connect()}.upload([]byte(secret)))
			},
			"a root that was saved as a file's content": func(req *api.CommitRequest) {
				// The tree that claims the secret is one node. Hide it in an honest snapshot.
				hidden, err := admin.connect().Source(ownInfo.ID).Get(t.Context(), []chunk.Name{req.Root})
				harness.Check(t, err)
				node := hidden[0]
				honest := r.claim(string(node))
				honest.Receipts = append(honest.Receipts, r.upload(node))
				resp, err := r.commit(honest)
				harness.Check(t, err)
				req.Base, req.Receipts = resp.Snapshot.ID, nil
			},
		}
		for name, trick := range tricks {
			req := r.claim(secret)
			trick(req)
			if resp, err := r.commit(req); err == nil && resp.Snapshot != nil {
				t.Errorf("with %s, it got %+v", name, resp.Snapshot)
			}
		}
		// An honest commit under their key must not return their snapshot either.
		req := r.claim("mine")
		req.Key, req.Receipts = theirInfo.Snapshot.Key, append(req.Receipts, r.upload([]byte("mine")))
		if resp, err := r.commit(req); err == nil && resp.Snapshot != nil && resp.Snapshot.Snapshot.Host != "thief" {
			t.Errorf("it got %+v", resp.Snapshot)
		}
	})

	t.Run("a host can't plant other bytes under a name", func(t *testing.T) {
		req := api.UploadRequest{Host: "thief", Key: record.NewKey(), Names: []chunk.Name{chunk.Sum([]byte("tomorrow's file"))}}
		req.Parts = block.Encodings(block.Build([]chunk.Chunk{{Name: req.Names[0], Data: []byte("poison")}}))
		if _, err := client.Call(t.Context(), thief.connect(), api.Upload, &req); rpc.CodeOf(err) != rpc.Invalid {
			t.Errorf("got %v", err)
		}
	})

	t.Run("a host can't expire or administer", func(t *testing.T) {
		victim := user{t, victim.profile, victim.site}
		for _, args := range [][]string{{"forget", theirs}, {"hold", theirs}, {"audit"}, {"host", "add", "x", "--out", victim.newPath()}, {"credential", "revoke", "host", "thief"}} {
			victim.exits(exitDenied, args...)
		}
		if _, err := client.Call(t.Context(), victim.connect(), api.Forget, &api.IDs{IDs: []record.ID{theirInfo.ID}}); rpc.CodeOf(err) != rpc.Denied {
			t.Errorf("got %v", err)
		}
		victim.restores(theirs, path, secret)
	})
}

func TestDataDiskShowsNoContent(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 1)
	admin.backup(secret, "--host", "db")
	harness.Kill(m.Sites[0].Nodes...)
	for _, node := range m.Nodes() {
		harness.Check(t, filepath.WalkDir(node.DataDir, func(file string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			data, err := os.ReadFile(file)
			if bytes.Contains(data, []byte(secret[:12])) || bytes.Contains(data, []byte("PRIVATE KEY")) {
				t.Errorf("%s gives it away", file)
			}
			return err
		}))
	}
}
