//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/miniature"
	"github.com/meshvault/meshvault/internal/trust"
)

const dataset = "default"

// host makes one snapshot for each step of its folders, and tags it with the step.
// It keeps nothing on disk, since its last snapshot says where it is.
type host struct {
	plan        *plan
	number      int
	credentials *trust.Credentials
	folders     [2]*folder
	// saved is how many steps the site has confirmed.
	saved int
	// newest is the last snapshot that the host has committed since the program started.
	newest record.ID
	// uploaded counts the chunks that the site has confirmed since the last tally.
	uploaded atomic.Int64
}

func hostName(number int) string { return fmt.Sprintf("host-%06d", number) }

// numberOf returns the number with which a snapshot is tagged, or -1.
func numberOf(info *api.SnapshotInfo) int {
	if info != nil && len(info.Snapshot.Tags) == 1 {
		if number, err := strconv.Atoi(info.Snapshot.Tags[0]); err == nil {
			return number
		}
	}
	return -1
}

// replay brings the folders to where they have taken that many steps.
func (h *host) replay(steps int) error {
	if h.folders[0] == nil || len(h.folders[0].history) > steps {
		h.folders = h.plan.folders(h.number)
	}
	for _, f := range h.folders {
		for len(f.history) < steps {
			if _, err := f.advance(discard{}); err != nil {
				return err
			}
		}
	}
	return nil
}

// backUp saves a step, and calls linger just before the commit. It returns how long the commit took, or zero if the site had the step.
func (h *host) backUp(ctx context.Context, site *client.Site, step int, linger func()) (time.Duration, error) {
	b, err := beginBackup(ctx, site, hostName(h.number), dataset, &h.uploaded)
	if err != nil {
		return 0, err
	}
	defer b.end()
	switch last := numberOf(b.base); {
	case last == step:
		h.newest = b.base.ID
		return 0, h.replay(step + 1)
	case last != step-1:
		return 0, fmt.Errorf("%w: step %d for step %d", errWrongBase, last, step)
	}
	if err := h.replay(step); err != nil {
		return 0, err
	}
	entries, files, err := advanceAll(h.folders, [2]sink{b, b})
	if err != nil {
		return 0, err
	}
	b.request.Files, b.request.Bytes = files, files*fileChunks*miniature.ChunkSize
	if err := b.finish(entries...); err != nil {
		return 0, err
	}
	linger()
	began := time.Now()
	if err = b.commit(ctx, strconv.Itoa(step)); err == nil {
		h.newest = b.saved.ID
	}
	return time.Since(began), err
}

// advanceAll takes the next step of a host's folders, each into its sink. It returns the entries of the snapshot's root.
func advanceAll(folders [2]*folder, sinks [2]sink) (entries []*manifest.Entry, files uint64, err error) {
	entries = []*manifest.Entry{{Name: "own"}, {Name: "shared"}}
	for i, f := range folders {
		entries[i].Type, entries[i].Mode = manifest.Dir, 0o755
		if entries[i].Content, err = f.advance(sinks[i]); err != nil {
			return nil, 0, err
		}
		files += uint64(f.files())
	}
	return entries, files, nil
}

// live counts the chunks of the snapshots that the policy keeps, so that a sum over all hosts has each once.
func (h *host) live() int64 {
	if h.saved == 0 {
		return 0
	}
	first := max(h.saved-h.plan.Keep, 0)
	chunks := h.folders[0].live(first, h.saved-1)
	for step := first; step < h.saved; step++ {
		if step == first || h.folders[0].history[step].added+h.folders[1].history[step].added > 0 {
			chunks++ // It has a root of its own.
		}
	}
	if h.plan.headsFamily(h.number) {
		chunks += h.folders[1].live(first, h.saved-1)
	}
	return chunks
}

// list returns a dataset's snapshots by the numbers in their tags.
func list(ctx context.Context, site *client.Site, host, dataset string) (map[int]api.SnapshotInfo, error) {
	found := map[int]api.SnapshotInfo{}
	for info, err := range site.Snapshots(ctx, api.SnapshotsRequest{Host: host, Dataset: dataset}) {
		if err != nil {
			return nil, err
		}
		if number := numberOf(&info); info.Snapshot.Order > found[number].Snapshot.Order {
			found[number] = info
		}
	}
	return found, nil
}

// countExpired fails unless a site lists each step that the policy keeps, none twice, and none that was not saved.
// It returns how many older ones the site lists.
func (h *host) countExpired(ctx context.Context, site *client.Site) (int, error) {
	var steps []int
	for info, err := range site.Snapshots(ctx, api.SnapshotsRequest{Host: hostName(h.number), Dataset: dataset}) {
		if err != nil {
			return 0, err
		}
		steps = append(steps, numberOf(&info))
	}
	slices.Sort(steps)
	first := max(h.saved-h.plan.Keep, 0)
	expired, _ := slices.BinarySearch(steps, first)
	if len(steps)-expired != h.saved-first || steps[0] < 0 || steps[len(steps)-1] != h.saved-1 || len(slices.Compact(slices.Clone(steps))) < len(steps) {
		return 0, fmt.Errorf("%s lists the steps %v of %s, which has saved %d", site.Name, steps, hostName(h.number), h.saved)
	}
	return expired, nil
}

// check restores the oldest and the newest that a site lists of the snapshots that the policy keeps.
// Unless the site may be behind, it must list them all. It returns the chunks that it read.
func (h *host) check(ctx context.Context, siteIndex int, behind bool) (chunks int, err error) {
	site, disconnect := h.plan.connect(h.credentials, siteIndex)
	defer disconnect()
	listed, err := list(ctx, site, hostName(h.number), dataset)
	if err != nil {
		return 0, err
	}
	var steps []int
	for step := max(h.saved-h.plan.Keep, 0); step < h.saved; step++ {
		if _, ok := listed[step]; ok {
			steps = append(steps, step)
		} else if !behind {
			return 0, fmt.Errorf("%s does not list step %d of %s", site.Name, step, hostName(h.number))
		}
	}
	for i, step := range steps {
		if i == 0 || i == len(steps)-1 {
			want := h.contentAt(step)
			if err := compare(ctx, site, listed[step], want); err != nil {
				return 0, fmt.Errorf("restoring step %d of %s from %s: %w", step, hostName(h.number), site.Name, err)
			}
			chunks += len(want) / miniature.ChunkSize
		}
	}
	return chunks, nil
}

// contentAt returns all of a step's files, back to back.
func (h *host) contentAt(step int) (content []byte) {
	for _, f := range h.plan.folders(h.number) {
		for s := 1; s <= step; s++ {
			f.mutate(s)
		}
		for place := range f.files() * fileChunks {
			content = append(content, f.content(place)...)
		}
	}
	return content
}

func compare(ctx context.Context, site *client.Site, info api.SnapshotInfo, want []byte) error {
	got, err := restore(ctx, site, info)
	if err == nil && !bytes.Equal(got, want) {
		err = fmt.Errorf("its %d bytes differ from the %d that were saved", len(got), len(want))
	}
	return err
}

// restore returns all of a snapshot's files, back to back.
func restore(ctx context.Context, site *client.Site, info api.SnapshotInfo) (content []byte, err error) {
	source := site.Source(info.ID)
	var names []chunk.Name
	err = manifest.Walk(ctx, source, "/", manifest.Root(info.Snapshot.Root), manifest.OpenAll, func(e manifest.Event) error {
		for _, extent := range e.Extents {
			names = append(names, extent.Name)
		}
		return e.Err
	})
	if err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(names, api.MaxNames) {
		chunks, err := source.Get(ctx, batch)
		if err != nil {
			return nil, err
		}
		content = append(content, bytes.Join(chunks, nil)...)
	}
	return content, nil
}
