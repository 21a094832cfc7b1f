package gate_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/ingest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/snapshots/nameset"
	"github.com/meshvault/meshvault/test/virtual"
)

var (
	repo = bucket.ID{Owner: "h", Name: "repo"}
	// payload is one chunk.
	payload = sample.Noise(1, 12<<10)
)

// client writes the payload at one node of a site.
type client struct {
	*meshtest.Site
	t    *testing.T
	node *meshtest.Node
}

func newClient(t *testing.T, disks bool) *client {
	_, sites := meshtest.Start(t, meshtest.Options{Idle: []string{"across", "detect"}})
	s := sites[0]
	s.Eventually("the bucket", func() bool { return s.Lead().Buckets.Create(t.Context(), repo, bucket.Settings{}) == nil })
	time.Sleep(5 * time.Second) // The nodes read their disks.
	for _, n := range s.Running() {
		if disks {
			meshtest.Must(t, n.FS.MkdirAll("/disk", 0o700))
			meshtest.Must(t, s.Parts(n).Store.Copies.Shards.Registry.AddDisk("/disk"))
		}
	}
	return &client{s, t, s.Follower()}
}

// upload sends a backup's chunks, and returns its commit.
func (c *client) upload(key record.Key, file manifesttest.Item) (commit func() (record.ID, error)) {
	n, ctx := c.node, c.t.Context()
	in := ingest.New(ingest.Config{
		Group: n.Group, Store: n.Store.Chunks, Catalog: c.Catalog.Snapshots, Gate: n.Gate, Replicator: n.Replicator, Meter: n.Meter, Credentials: n.Creds, Trees: new(nameset.Cache),
	})
	snap := meshtest.Build(manifesttest.Tree{"/file": file})
	begun, err := in.Begin(ctx, &api.BeginRequest{Host: "h", Dataset: "d", Key: key})
	meshtest.Must(c.t, err)
	names := block.Names(snap.Blocks())
	stored, err := in.Upload(ctx, &api.UploadRequest{Host: "h", Key: key, Names: names, Bulk: rpc.Bulk{Parts: block.Encodings(snap.Blocks())}})
	meshtest.Must(c.t, err)
	req := &api.CommitRequest{Host: "h", Dataset: "d", Key: key, Root: snap.Root, LastPack: begun.LastPack, Receipts: []api.Receipt{{Names: names, MAC: stored.MAC}}}
	return func() (record.ID, error) {
		outcome, err := in.Commit(ctx, req, func() error { return nil })
		if err != nil || outcome.Saved.IsZero() {
			return record.ID{}, cmp.Or(err, errors.New("not saved"))
		}
		return outcome.Saved, nil
	}
}

func (c *client) apply(change bucket.Change) (bucket.Edit, error) {
	results, err := c.node.Buckets.Apply(c.t.Context(), repo, change)
	if err != nil {
		return bucket.Edit{}, err
	}
	return results[0].Edit, results[0].Err
}

// send stages the payload, and applies a change that names it.
func (c *client) send(change func(bucket.Span) bucket.Change) error {
	size := int64(len(payload))
	staged, err := c.node.Buckets.Stage(c.t.Context(), repo, bucket.Place{}, size, bytes.NewReader(payload))
	if err == nil {
		defer staged.Release()
		_, err = c.apply(change(bucket.Span{Content: staged, Size: size}))
	}
	return err
}

func putAs(key string) func(bucket.Span) bucket.Change {
	return func(span bucket.Span) bucket.Change {
		return bucket.Put{Key: key, Object: bucket.Object{Size: span.Size}, Data: span}
	}
}

func (c *client) commit() func() error {
	commit := c.upload(record.Key{1}, manifesttest.File(string(payload)))
	return func() error { _, err := commit(); return err }
}

// secondPass is a backup that begins again after its commit, and finds other files.
func (c *client) secondPass() func() error {
	meshtest.Must(c.t, c.commit()())
	commit := c.upload(record.Key{1}, manifesttest.File("edited"))
	return func() error { _, err := commit(); return err }
}

func (c *client) put() func() error {
	meshtest.Must(c.t, c.send(putAs("first")))
	return func() error { return c.send(putAs("second")) }
}

func (c *client) copy() func() error {
	c.put()
	return func() error {
		var source bucket.Content
		meshtest.Must(c.t, c.node.Buckets.Read(c.t.Context(), repo, func(v bucket.View) error {
			version, err := bucket.Lookup(v, "first", "")
			if err == nil {
				source, err = v.Open(version)
			}
			return err
		}))
		defer source.Release()
		_, err := c.apply(putAs("copy")(bucket.Span{Content: source, Size: int64(len(payload))}))
		return err
	}
}

func (c *client) complete() func() error {
	begun, err := c.apply(bucket.BeginUpload{Upload: bucket.Upload{Key: "k"}})
	meshtest.Must(c.t, err)
	part := bucket.Part{UploadID: begun.Begin.ID, Number: 1, Size: int64(len(payload)), ETag: "00"}
	meshtest.Must(c.t, c.send(func(span bucket.Span) bucket.Change { return bucket.PutPart{Key: "k", Part: part, Data: span} }))
	return func() error {
		_, err := c.apply(bucket.CompleteUpload{Key: "k", UploadID: part.UploadID, Parts: []bucket.Part{part}})
		return err
	}
}

func (c *client) point() func() error {
	c.put()
	return func() error {
		_, err := api.MakeBucketPoint.Call(c.t.Context(), c.Admin, c.node.Addr, &api.NamedBucket{Host: repo.Owner, Name: repo.Name})
		return err
	}
}

// A path stores the payload, and returns the request that is to be confirmed.
type path func(*client) func() error

func repeated(p path) path {
	return func(c *client) func() error {
		request := p(c)
		meshtest.Must(c.t, request())
		return request
	}
}

func (c *client) expectRefusal(request func() error, words string) {
	c.t.Helper()
	if err := request(); err == nil || !strings.Contains(err.Error(), words) {
		c.t.Errorf("the request must fail with %q, and gave %v", words, err)
	}
}

func (c *client) withoutASpare(request func() error) {
	onReviews(c.Site, 2, func() error { return rpc.Errorf(rpc.Unavailable, "it has just lost its power") })
	c.expectRefusal(request, "stopped answering")
}

func (c *client) unsettled(request func() error) {
	c.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
		if strings.HasPrefix(call.Path, "/store/state/") {
			return rpc.Errorf(rpc.DisksAway, "the disks take no writes")
		}
		return handle()
	})
	c.Save(meshtest.Build(nil)) // A repeated request adds nothing to the log by itself.
	c.expectRefusal(request, "only in its data folders")
}

func (c *client) beyondTheQuota(request func() error) {
	earlier := record.Snapshot{Host: "h", Dataset: "other", Key: record.NewKey(), Time: time.Now()}
	_, err := c.Lead().Commit(c.t.Context(), earlier, c.Prove(c.Upload(meshtest.Build(nil)), record.ID{}), record.Added{Stored: 2 * mib})
	meshtest.Must(c.t, err)
	meshtest.Ask(c.Site, api.SetQuota, api.Quota{Name: "all", Hosts: []string{"*"}, NightlyBytes: mib})
	c.expectRefusal(request, "quota")
}

// onRot rots the payload on two nodes, and loses the third once the request is confirmed.
func (c *client) onRot(request func() error) {
	names := []chunk.Name{chunk.Sum(payload)}
	presence, err := c.node.Store.Locator.Have(c.t.Context(), names, c.node.Group.Applied())
	meshtest.Must(c.t, err)
	p, good := c.node.Store.Table.Pack(presence[0].Pack), (slices.Index(c.Nodes, c.node.Node)+1)%3
	for i, held := range p.Shards {
		for j, n := range c.Nodes {
			if keeper := c.Parts(n).Store.Keeper; j != good && n.Group.Self().ID == held.Node {
				storetest.Editor(c.t, keeper.Shards, p, i)(keeper.FS, func(data []byte) { data[6000] ^= 1 })
			}
		}
	}
	c.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
		if call.Path == keeper.Review.Path { // A review would notice that the files were written to, which real rot doesn't show.
			return nil
		}
		return handle()
	})
	meshtest.Must(c.t, request())
	c.Kill(good)
	c.Eventually("the payload", func() bool {
		found, err := c.node.Store.Lenient.Get(c.t.Context(), names)
		return err == nil && bytes.Equal(found[0], payload)
	})
}

func TestEveryConfirmationHoldsAllOfSaved(t *testing.T) {
	for name, p := range map[string]struct {
		prepare path
		adds    bool
	}{
		"a commit":              {(*client).commit, true},
		"a repeated commit":     {repeated((*client).commit), false},
		"a second pass":         {(*client).secondPass, false},
		"a PUT":                 {(*client).put, true},
		"a copy":                {(*client).copy, true},
		"a completion":          {(*client).complete, true},
		"a repeated completion": {repeated((*client).complete), false},
		"a restore point":       {(*client).point, false},
	} {
		faults := map[string]func(*client, func() error){
			"without a spare": (*client).withoutASpare, "on rot": (*client).onRot, "unsettled": (*client).unsettled,
		}
		if p.adds {
			faults["beyond the quota"] = (*client).beyondTheQuota
		}
		for fault, try := range faults {
			virtual.Run(t, name+" "+fault, func(t *testing.T) {
				c := newClient(t, fault == "unsettled")
				request := p.prepare(c)
				if time.Sleep(5 * time.Second); fault == "on rot" {
					time.Sleep(time.Hour) // Younger data is trusted.
				}
				try(c, request)
			})
		}
	}
}

func TestNoChangeToABucketIsConfirmedWhileTheDisksAreAway(t *testing.T) {
	for _, change := range []bucket.Change{bucket.Delete{Key: "first"}, bucket.SetLegalHold{Key: "first"}, bucket.BeginUpload{Upload: bucket.Upload{Key: "k"}}} {
		virtual.Run(t, fmt.Sprintf("%T", change), func(t *testing.T) {
			c := newClient(t, true)
			c.put()
			c.unsettled(func() error { _, err := c.apply(change); return err })
		})
	}
}

func TestARepeatedCommitDoesNotConfirmAForgottenSnapshot(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newClient(t, false)
		commit := c.upload(record.Key{1}, manifesttest.File(string(payload)))
		first, err := commit()
		meshtest.Must(t, err)
		if again, err := commit(); again != first {
			t.Fatalf("the commit gave %s, and then %s: %v", first.Short(), again.Short(), err)
		}
		meshtest.Ask(c.Site, api.Forget, api.IDs{IDs: []record.ID{first}})
		c.expectRefusal(func() error { _, err := commit(); return err }, "forgotten")
		commit = c.upload(record.Key{1}, manifesttest.File("edited"))
		c.expectRefusal(func() error { _, err := commit(); return err }, "forgotten")
	})
}
