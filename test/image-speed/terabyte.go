//go:build linux

package main

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/nbd"
	"github.com/meshvault/meshvault/internal/rpc"
)

// The terabyte is a few chunks in a random order, so its manifest has the full size.
const chunkSize, extents = 64 << 10, 1 << 24

func (b bench) firstReads(mountOnly bool) {
	random, chunks, order := rand.NewChaCha8([32]byte{}), make([]chunk.Chunk, 256), make([]byte, extents)
	for i := range chunks {
		data := make([]byte, chunkSize)
		must(random.Read(data))
		chunks[i] = chunk.New(data)
	}
	must(random.Read(order))
	id := b.save(chunks, order)
	b.chill()
	for _, r := range readers(id, mountOnly) {
		for range 5 {
			began := time.Now()
			b.during(r.server, func() {
				var disk interface {
					io.ReaderAt
					io.Closer
				}
				if r.name == "mount" {
					disk = must(os.Open(filepath.Join(b.dir, "mnt/ids", id, "disk")))
				} else {
					disk = must(nbd.Dial(b.ctx, nbd.SocketURI(filepath.Join(b.dir, "nbd"), "")))
				}
				defer disk.Close()
				read := func(n int) time.Duration {
					var readers sync.WaitGroup
					began := time.Now()
					for range n {
						i := random.Uint64() % extents
						readers.Go(func() {
							got := make([]byte, 4096)
							if must(disk.ReadAt(got, int64(i*chunkSize))); !bytes.HasPrefix(chunks[order[i]].Data, got) {
								panic("wrong bytes")
							}
						})
					}
					readers.Wait()
					return time.Since(began)
				}
				fmt.Printf("%s is ready in %v; its first read takes %v, and then 16 at once %v\n", r.name, time.Since(began), read(1), read(16))
			})
		}
	}
}

// save commits the file /disk, and returns the snapshot's ID.
func (b bench) save(chunks []chunk.Chunk, order []byte) string {
	profile := must(config.LoadProfile(b.profile()))
	site := client.New(b.site.Name, rpc.NewClient(profile.Credentials, rpc.Options{Site: b.site.Name}), profile.Sites[0].Nodes)
	commit := &api.CommitRequest{Host: "hypervisor", Dataset: "d", Key: record.NewKey(), Files: 1, Bytes: extents * chunkSize}
	must(client.Call(b.ctx, site, api.Begin, &api.BeginRequest{Host: commit.Host, Dataset: commit.Dataset, Key: commit.Key}))
	defer site.KeepAlive(b.ctx, api.RenewRequest{Key: commit.Key}, 0)()
	waiting := chunks
	send := func() {
		blocks := block.Build(waiting)
		upload := &api.UploadRequest{Host: commit.Host, Key: commit.Key, Names: block.Names(blocks), Bulk: rpc.Bulk{Parts: block.Encodings(blocks)}}
		commit.Receipts = append(commit.Receipts, api.Receipt{Names: upload.Names, MAC: must(client.Call(b.ctx, site, api.Upload, upload)).MAC})
		waiting = nil
	}
	send()
	emit := func(node manifest.Node) error {
		if len(waiting) == 2000 {
			send()
		}
		waiting = append(waiting, node.Chunk)
		return nil
	}
	file, dir := manifest.NewFileBuilder(nil, emit), manifest.NewDirBuilder(nil, emit)
	for i, n := range order {
		check(file.Add(manifest.Extent{Name: chunks[n].Name, Size: chunkSize, Cut: uint32(i)}))
	}
	check(dir.Add(&manifest.Entry{Name: "disk", Type: manifest.File, Mode: 0o600, Content: must(file.Finish())}))
	commit.Root = must(dir.Finish())
	send()
	return must(client.Call(b.ctx, site, api.Commit, commit)).Snapshot.ID.String()
}
