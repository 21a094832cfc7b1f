package node

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/vfsutil"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/wait"
)

// A data folder that is not mounted looks like a new one. These guards tell them apart.

// noteEvery is the least time between two looks at whether the mesh has other sites.
const noteEvery = time.Second

// mountPatience is how long the first note waits for a disk. A mount that has stalled never answers.
const mountPatience = 5 * time.Second

// checkMounted refuses an empty data folder whose file system has gone.
func checkMounted(dir string, cfg *config.Node) error {
	last := cfg.LastRun()
	if _, err := vfs.Default.Stat(filepath.Join(dir, ownerFile)); err == nil || last.Data != dir || len(vfsutil.MountPoint(vfs.Default, dir)) >= len(last.Mount) {
		return nil
	}
	return fmt.Errorf("it is empty, and nothing is mounted at %s as it was before; mount its disk or a new one, or else delete %s", last.Mount, cfg.LastRunFile())
}

// whyNotForm says why an empty site must not form, or returns "". One that has
// other sites forms, says that it is rebuilding, and fetches everything from them.
func whyNotForm(cfg *config.Node) string {
	const lead = "every node's data folder is empty, but the site has run before and has no other site to be rebuilt from; check --data and mount the nodes' data, or to start an empty site, delete "
	last := cfg.LastRun()
	if last.Alone && last.Stored {
		return lead + cfg.LastRunFile() + " on " + cfg.Name
	}
	if len(cfg.Peers) > 0 || last.HadPeers() {
		return ""
	}
	if volumes := shard.FindVolumes(vfs.Default, cfg.Disks); volumes != "" {
		return lead + volumes + " on " + cfg.Name
	}
	return ""
}

// knownPeers returns the other sites of node.toml, and those that were added since and have been noted.
func knownPeers(cfg *config.Node) []config.Peer {
	peers := slices.Clone(cfg.Peers)
	for _, noted := range cfg.LastRun().Peers {
		if !slices.ContainsFunc(peers, func(p config.Peer) bool { return p.Name == noted.Name }) {
			noted.Added = true
			peers = append(peers, noted)
		}
	}
	return peers
}

// noteRuns keeps the note on which those guards rest, where the node may write it.
func (n *node) noteRuns(ctx context.Context, mesh members.Mesh) {
	if n.group.WaitReady(ctx) != nil {
		return
	}
	run := config.LastRun{Data: n.dir, Mount: vfsutil.MountPoint(vfs.Default, n.dir)}
	mounts := diskMounts(vfs.Default, n.cfg)
	hadPeers := n.cfg.LastRun().HadPeers() // An empty site may have yet to hear from them.
	var changed <-chan struct{}
	for first := true; first || n.awaitNews(ctx, run, changed); first = false {
		was := run
		changed = n.group.Changed()
		n.group.Look(func(r kv.Reader) {
			run.Alone = len(mesh.Members(r)) <= 1 && (!hadPeers || !rebuild.IsReplaying(r)) //nolint:forbidigo // any member has the catalog
			run.Peers = nil
			for _, site := range mesh.Peers(r) {
				run.Peers = append(run.Peers, config.Peer{Name: site.Name, Nodes: site.Nodes, Key: site.Key})
			}
			if mesh.Unintroduced(r) != nil { // The catalog has yet to start.
				run.Peers = n.cfg.LastRun().Peers
			}
			run.Stored = packtable.Summarize(r).Last > 0
		})
		run.Members, run.DiskMounts = n.members(), mounts()
		if !first && run.Equal(was) {
			continue
		}
		if err := n.cfg.NoteRun(run); err != nil {
			n.log.Debug("can't note this run beside node.toml", "error", err)
			return
		}
	}
}

// diskMounts returns what says where each disk is mounted, or where it last was if it is away or has yet to answer.
func diskMounts(files vfs.FS, cfg *config.Node) func() map[string]string {
	var found sync.Map
	var looks sync.WaitGroup
	for _, path := range cfg.Disks {
		looks.Go(func() {
			if shard.IsLabelled(files, path, ownerOf(cfg).label()) {
				found.Store(path, vfsutil.MountPoint(files, path))
			}
		})
	}
	answered := make(chan struct{})
	go func() { looks.Wait(); close(answered) }()
	wait.Nap(context.Background(), mountPatience, answered)
	last := cfg.LastRun().DiskMounts
	return func() (mounts map[string]string) {
		for _, path := range cfg.Disks {
			if mounts == nil {
				mounts = map[string]string{}
			}
			mounts[path] = last[path]
			if mount, ok := found.Load(path); ok {
				mounts[path], _ = mount.(string)
			}
		}
		return mounts
	}
}

func (n *node) members() (members []config.Member) {
	for _, m := range n.group.Members() {
		members = append(members, config.Member{Name: m.Name, Addr: m.Addr})
	}
	return members
}

// awaitNews waits until the note may be out of date. The site's first data, its first peer and its members are noted at once.
func (n *node) awaitNews(ctx context.Context, noted config.LastRun, changed <-chan struct{}) bool {
	for until := time.Now().Add(noteEvery); noted.Stored && !noted.Alone && time.Now().Before(until); {
		next := n.group.Changed()
		if !slices.Equal(noted.Members, n.members()) {
			return true
		}
		if !wait.Nap(ctx, time.Until(until), next) {
			return false
		}
	}
	return wait.Nap(ctx, time.Minute, changed)
}
