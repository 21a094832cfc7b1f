//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/upload"
	"github.com/meshvault/meshvault/internal/wait"
)

// notesHost owns the notes, which are small snapshots with one machine's figures. Through them
// the machines keep in step, and a run finds where it stopped, with no service beside the store.
const notesHost = "notes"

// topic is the dataset of the notes on one stage of one night.
type topic string

func topicOf(night int, stage string) topic { return topic(fmt.Sprintf("night-%d-%s", night, stage)) }

func (m *machine) post(ctx context.Context, t topic, note any) error {
	encoded, err := json.Marshal(note)
	if err != nil {
		return err
	}
	c := chunk.New(encoded)
	file := &manifest.Entry{Name: "note", Type: manifest.File, Mode: 0o644}
	file.Size, file.Extents = uint64(len(encoded)), []manifest.Extent{{Name: c.Name, Size: uint64(len(encoded))}}
	return persist(ctx, func() error {
		b, err := beginBackup(ctx, m.sites[0], notesHost, string(t), new(atomic.Int64))
		if err != nil {
			return err
		}
		defer b.end()
		b.AddData([]upload.Piece{{Chunk: c}})
		if err := b.finish(file); err != nil {
			return err
		}
		return b.commit(ctx, strconv.Itoa(m.index))
	})
}

// posted returns the notes that a site lists, by machine.
func (m *machine) posted(ctx context.Context, site int, t topic) (notes map[int]api.SnapshotInfo, err error) {
	err = persist(ctx, func() error {
		notes, err = list(ctx, m.sites[site], notesHost, string(t))
		return err
	})
	return notes, err
}

// await waits until a site lists the notes of that many machines.
func (m *machine) await(ctx context.Context, site int, t topic, count int) (map[int]api.SnapshotInfo, error) {
	for began := time.Now(); ; {
		notes, err := m.posted(ctx, site, t)
		if err != nil || len(notes) >= count {
			return notes, err
		}
		late := 0
		for !notes[late].ID.IsZero() {
			late++
		}
		m.progress("%s at %s waits for %d machines, such as %d", t, siteNames[site], count-len(notes), late)
		if !wait.Sleep(ctx, min(time.Duration(count)*5*time.Millisecond+time.Since(began)/20, time.Second/2)) {
			return nil, context.Cause(ctx)
		}
	}
}

// gather waits for the notes of the first count machines, and reads them.
func gather[Note any](ctx context.Context, m *machine, t topic, count int) ([]Note, error) {
	listed, err := m.await(ctx, 0, t, count)
	if err != nil {
		return nil, err
	}
	notes := make([]Note, count)
	var reading errgroup.Group
	reading.SetLimit(16)
	for i := range count {
		reading.Go(func() error {
			return persist(ctx, func() error {
				encoded, err := restore(ctx, m.sites[0], listed[i])
				if err != nil {
					return err
				}
				return json.Unmarshal(encoded, &notes[i])
			})
		})
	}
	return notes, reading.Wait()
}
