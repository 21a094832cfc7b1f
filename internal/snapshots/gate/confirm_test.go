package gate_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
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
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/internal/snapshots/nameset"
	"github.com/meshvault/meshvault/internal/wait"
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

func newClient(t *testing.T, disks bool) *client { return newClientAt(t, 3, disks) }

func newClientAt(t *testing.T, nodes int, disks bool) *client {
	_, sites := meshtest.Start(t, meshtest.Options{Nodes: nodes, Idle: []string{"across", "detect"}})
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

// onNewDisks gives the nodes their first disks, to which the payload does not move by itself.
func (c *client) onNewDisks(request func() error) {
	c.AddDisks(meshtest.TightDisk)
	meshtest.Must(c.t, request())
	if left := c.inDataFolders(payload); left > 0 {
		c.t.Errorf("%d shards of the payload are in the data folders", left)
	}
}

func (c *client) packOf(content []byte) *packtable.Pack {
	presence, err := c.node.Store.Locator.Have(c.t.Context(), []chunk.Name{chunk.Sum(content)}, c.node.Group.Applied())
	meshtest.Must(c.t, err)
	return c.node.Store.Table.Pack(presence[0].Pack)
}

func (c *client) inDataFolders(content []byte) (count int) {
	p := c.packOf(content)
	for _, n := range c.Running() {
		for i := range p.Shards {
			if path, _, err := c.Parts(n).Store.Keeper.Shards.Locate(p.Name(i)); err == nil && strings.HasPrefix(path, "/shards") {
				count++
			}
		}
	}
	return count
}

func TestABackupThatReusesWhatTheNewDisksHaveNoRoomForIsRefused(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newClient(t, false)
		other := sample.Noise(2, 12<<10)
		c.Save(meshtest.Build(manifesttest.Tree{"/file": manifesttest.File(string(other))}))
		commit := c.commit()
		c.AddDisks(meshtest.FullDisk)
		c.expectRefusal(commit, "add a disk")
		c.AddDisks(meshtest.TightDisk)
		meshtest.Must(t, commit())
		if reused, rest := c.inDataFolders(payload), c.inDataFolders(other); reused != 0 || rest != 3 {
			t.Errorf("the data folders have %d shards of the backup, and %d of another", reused, rest)
		}
	})
}

func TestOnlyOneNodeMayKeepWhatABackupReusesInItsDataFolder(t *testing.T) {
	for stuck := 1; stuck <= 2; stuck++ {
		virtual.Run(t, fmt.Sprint(stuck), func(t *testing.T) {
			c := newClient(t, false)
			commit := c.commit()
			c.AddDisks(meshtest.TightDisk)
			var calls atomic.Int64
			c.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
				if call.Path == keeper.LeftBehind.Path && calls.Add(1)%3 < int64(stuck) {
					return rpc.Errorf(rpc.Internal, "the disk has failed")
				}
				return handle()
			})
			if err := commit(); (err == nil) != (stuck == 1) {
				t.Errorf("with %d shards in data folders, the commit gives %v", c.inDataFolders(payload), err)
			}
		})
	}
}

func TestACommitGoesOnWithoutTheLastNodeToMoveItsShardsIfThatStalls(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newClient(t, false)
		commit := c.commit()
		c.AddDisks(meshtest.RoomyDisk, c.Nodes[1:]...)
		time.Sleep(10 * time.Second) // Their shards move.
		c.AddDisks(meshtest.TightDisk)
		c.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
			if call.Path == keeper.LeftBehind.Path {
				wait.Sleep(ctx, time.Minute)
			}
			return handle()
		})
		began := time.Now()
		if meshtest.Must(t, commit()); time.Since(began) > 10*time.Second {
			t.Errorf("the commit took %v", time.Since(began))
		}
	})
}

func TestACommitGoesOnWithoutTheLastNodeEvenIfReportsHang(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newClient(t, false)
		commit := c.commit()
		c.AddDisks(meshtest.RoomyDisk, c.Nodes[1:]...)
		time.Sleep(10 * time.Second) // Their shards move.
		c.AddDisks(meshtest.TightDisk)
		var stalled atomic.Bool
		c.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
			if call.Path == keeper.LeftBehind.Path {
				stalled.Store(true)
				wait.Sleep(ctx, time.Minute)
			} else if call.Path == "/store/report" && stalled.Load() && rpc.Caller(ctx).Name == c.node.Name {
				wait.Sleep(t.Context(), time.Minute) // A disk that hangs heeds no deadline.
			}
			return handle()
		})
		began := time.Now()
		if meshtest.Must(t, commit()); time.Since(began) > 10*time.Second {
			t.Errorf("the commit took %v", time.Since(began))
		}
	})
}

func TestACommitWaitsForTheLastNodeWhileThatKeepsMovingShards(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newClient(t, false)
		var others [][]shard.Held
		for seed := range 10 {
			content := sample.Noise(uint64(2+seed), 12<<10)
			c.Save(meshtest.Build(manifesttest.Tree{"/file": manifesttest.File(string(content))}))
			p, held := c.packOf(content), []shard.Held{}
			for i := range p.Shards {
				held = append(held, shard.Held{Name: p.Name(i), Size: p.Code().ShardSize()})
			}
			others = append(others, held)
		}
		commit := c.commit()
		c.AddDisks(meshtest.RoomyDisk, c.Nodes[1:]...)
		time.Sleep(10 * time.Second) // Their shards move.
		c.AddDisks(meshtest.TightDisk)
		c.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
			// It moves a run each second, as for a large backup.
			for i := 0; call.Path == keeper.LeftBehind.Path && i < len(others) && wait.Sleep(ctx, time.Second); i++ {
				if err := c.Parts(c.Nodes[0]).Store.Keeper.Shards.BringToDisks(ctx, others[i]); err != nil {
					return err
				}
			}
			return handle()
		})
		meshtest.Must(t, commit())
		if left := c.inDataFolders(payload); left > 0 {
			t.Errorf("%d shards of the payload are in the data folders", left)
		}
	})
}

func TestDeletesAreCountedFromTheMomentThatTheDisksFill(t *testing.T) {
	for _, size := range []int64{1 << 10, 1 << 20} {
		virtual.Run(t, fmt.Sprint(size), func(t *testing.T) {
			c := newClient(t, false)
			c.AddDisks(meshtest.RoomyDisk)
			time.Sleep(10 * time.Second)
			c.AddDisks(1)
			done, err := c.node.Gate.RoomToRecord(t.Context(), gate.Entry{Aim: gate.Frees, Size: size})
			if err == nil {
				defer done()
			}
			if counted := c.node.Store.Copies.Deleting(); err == nil && counted != size {
				t.Errorf("%d bytes of deletes are counted", counted)
			}
		})
	}
}

func TestShardsThatAFirstDiskHasNoRoomForGoToAnotherNodesDisk(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newClientAt(t, 4, false)
		commit := c.commit()
		holder := c.packOf(payload).Shards[0].Node
		for _, n := range c.Nodes {
			if n.Group.Self().ID == holder {
				c.FillDisk(n)
			}
		}
		c.AddDisks(meshtest.RoomyDisk)
		time.Sleep(10 * time.Second) // The other nodes' shards move.
		meshtest.Must(t, commit())
		if left, p := c.inDataFolders(payload), c.packOf(payload); left > 0 || len(p.Shape().Holders) != 3 {
			t.Errorf("%d shards of the payload are in the data folders, of %+v", left, p.Shards)
		}
	})
}

// At a site of three no other disk could take them. Only a node that was started with such a disk, or whose disk has filled since, gets here. `disk add` refuses it.
func TestANodeWhoseFirstDiskHasNoRoomCountsAsOneWithoutDisks(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newClient(t, false)
		commit := c.commit()
		c.AddDisks(meshtest.RoomyDisk, c.Nodes[1:]...)
		time.Sleep(10 * time.Second) // Their shards move.
		c.AddDisks(meshtest.FullDisk + 4<<10)
		meshtest.Must(t, commit())
		if left := c.inDataFolders(payload); left != 1 {
			t.Errorf("%d shards of the payload are in the data folders", left)
		}
		time.Sleep(5 * time.Second) // The nodes report their disks.
		if h := c.Lead().Repair.RecentHealth(); h.Healthy || !strings.Contains(strings.Join(h.Problems, " "), c.Nodes[0].Name+" has yet to move") {
			t.Errorf("the problems are %q", h.Problems)
		}
	})
}

func TestANodeMayStopBesideOneWhoseNewDiskIsTooSmall(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newClient(t, false)
		commit, own := c.commit(), slices.Index(c.Nodes, c.node.Node)
		other := (own + 1) % 3
		c.AddDisks(meshtest.RoomyDisk, c.Nodes[other], c.Nodes[(own+2)%3])
		time.Sleep(10 * time.Second) // Their shards move.
		c.AddDisks(meshtest.FullDisk)
		c.Kill(other)
		time.Sleep(10 * time.Second)
		meshtest.Must(t, commit())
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
			"on new disks": (*client).onNewDisks,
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
