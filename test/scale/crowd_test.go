//go:build linux

package scale_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/upload"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/trust"
)

const (
	chunkSize = 8
	// Each snapshot claims the size that ordinary chunks would give it, or its site
	// would read it back as a small one.
	claimedSize = 64 << 10
	// fileChunks would make files of 16 MiB, were the chunks of ordinary size.
	fileChunks = 256
	dataset    = "default"
)

// crowd is the work of one process that plays many hosts at one site.
type crowd struct {
	// Node is the configuration of one of the site's nodes, whose authority signs the hosts' certificates.
	Node   string
	Addrs  []string
	Hosts  []int
	AtOnce int
	// Each host makes snapshots number First to Last, of Chunks new chunks each.
	First, Last, Chunks int
	// Verify reads each host's latest snapshot instead, which must be number Last.
	Verify bool
}

func hostName(number int) string { return fmt.Sprintf("host-%05d", number) }

// content returns a chunk that no other host, snapshot or place has. The
// multiplier is odd, so distinct numbers stay distinct, and it keeps them from compressing.
func content(host, snapshot, place int) []byte {
	number := uint64(host)<<44 | uint64(snapshot)<<28 | uint64(place)
	return binary.BigEndian.AppendUint64(nil, (number+1)*0x9e3779b97f4a7c15)
}

func runCrowd(input io.Reader) error {
	var c crowd
	if err := json.NewDecoder(input).Decode(&c); err != nil {
		return err
	}
	node, err := config.LoadNode(c.Node)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(c.AtOnce)
	for _, host := range c.Hosts {
		group.Go(func() error {
			if err := c.visit(ctx, node, host); err != nil {
				return fmt.Errorf("%s: %w", hostName(host), err)
			}
			return nil
		})
	}
	return group.Wait()
}

// visit connects as one host, and does its work.
func (c *crowd) visit(ctx context.Context, node *config.Node, host int) error {
	creds, err := issue(node.Credentials, hostName(host))
	if err != nil {
		return err
	}
	connection := rpc.NewClient(creds, rpc.Options{Site: node.Site})
	defer connection.Close()
	site := client.New(node.Site, connection, c.Addrs)
	if c.Verify {
		return c.verify(ctx, site, host)
	}
	for snapshot := c.First; snapshot <= c.Last && err == nil; snapshot++ {
		err = c.backUp(ctx, site, host, snapshot)
	}
	return err
}

func issue(authority *trust.Credentials, host string) (*trust.Credentials, error) {
	key, err := trust.NewKey()
	if err != nil {
		return nil, err
	}
	public, err := key.Public()
	if err != nil {
		return nil, err
	}
	now := time.Now()
	chain, err := authority.Issue(trust.Identity{Role: trust.Host, Name: host, Issued: now, Expires: now.Add(24 * time.Hour)}, public)
	if err != nil {
		return nil, err
	}
	return authority.Adopt(key, chain)
}

// backUp makes the calls that `meshvault backup` makes, for files that exist only in memory.
func (c *crowd) backUp(ctx context.Context, site *client.Site, host, snapshot int) error {
	commit := &api.CommitRequest{
		Host: hostName(host), Dataset: dataset, Key: record.NewKey(), Paths: [][]byte{[]byte("/")},
		Files: uint64(c.Chunks+fileChunks-1) / fileChunks, Bytes: uint64(c.Chunks) * claimedSize,
	}
	begun, err := client.Call(ctx, site, api.Begin, &api.BeginRequest{Host: commit.Host, Dataset: dataset, Key: commit.Key})
	if err != nil {
		return err
	}
	site.SetLive(begun.Nodes)
	commit.Parents = begun.Parents
	if begun.Base != nil {
		commit.Base = begun.Base.ID
	}
	defer site.KeepAlive(ctx, api.RenewRequest{Key: commit.Key, Snapshot: commit.Base}, begun.Lease)()

	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	uploads := upload.New(ctx, fail, upload.Config{
		Site: site, Host: commit.Host, Key: commit.Key, Base: commit.Base,
		Counters: &upload.Counters{}, OnReceipt: func(api.Receipt) {},
	})
	if commit.Root, err = c.build(uploads, host, snapshot); err != nil {
		fail(err)
	}
	if err := uploads.Finish(commit); err != nil {
		return err
	}
	reply, err := client.Call(ctx, site, api.Commit, commit)
	if err == nil && reply.Snapshot == nil {
		err = fmt.Errorf("the commit was refused: %d chunks missing, base gone: %t", len(reply.Missing), reply.BaseGone)
	}
	return err
}

// build uploads one folder of new files, and returns its name.
func (c *crowd) build(uploads *upload.Uploader, host, snapshot int) (chunk.Name, error) {
	emit := func(n manifest.Node) error {
		uploads.AddNode(upload.Piece{Chunk: n.Chunk})
		return nil
	}
	folder := manifest.NewDirBuilder(nil, emit)
	for first := 0; first < c.Chunks; first += fileChunks {
		file := manifest.NewFileBuilder(nil, emit)
		pieces := make([]upload.Piece, min(fileChunks, c.Chunks-first))
		for i := range pieces {
			data := content(host, snapshot, first+i)
			pieces[i].Chunk = chunk.Chunk{Name: chunk.Sum(data), Data: data}
			extent := manifest.Extent{Name: pieces[i].Name, Size: chunkSize}
			if len(pieces) > 1 {
				extent.Cut = manifest.CutOf(data)
			}
			if err := file.Add(extent); err != nil {
				return chunk.Name{}, err
			}
		}
		uploads.AddData(pieces)
		entry := &manifest.Entry{Name: fileName(first), Type: manifest.File, Mode: 0o644}
		var err error
		if entry.Content, err = file.Finish(); err == nil {
			err = folder.Add(entry)
		}
		if err != nil {
			return chunk.Name{}, err
		}
	}
	return folder.Finish()
}

func fileName(firstChunk int) string { return fmt.Sprintf("file-%09d", firstChunk) }

// verify compares every byte of the host's latest snapshot with what was backed up.
func (c *crowd) verify(ctx context.Context, site *client.Site, host int) error {
	found, err := site.Latest(ctx, &api.LatestRequest{Host: hostName(host), Dataset: dataset})
	if err != nil {
		return err
	}
	source := site.Source(found.Listed.ID)
	var names []chunk.Name
	err = manifest.Walk(ctx, source, "/", manifest.Root(found.Listed.Snapshot.Root), manifest.OpenAll, func(e manifest.Event) error {
		for _, extent := range e.Extents {
			names = append(names, extent.Name)
		}
		return e.Err
	})
	if err != nil {
		return err
	}
	if len(names) != c.Chunks {
		return fmt.Errorf("the snapshot has %d chunks, want %d", len(names), c.Chunks)
	}
	place := 0
	for batch := range slices.Chunk(names, api.MaxNames) {
		stored, err := source.Get(ctx, batch)
		if err != nil {
			return err
		}
		for _, data := range stored {
			if want := content(host, c.Last, place); !bytes.Equal(data, want) {
				return fmt.Errorf("chunk %d is %x, want %x", place, data, want)
			}
			place++
		}
	}
	return nil
}
