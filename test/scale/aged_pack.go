//go:build linux

package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/upload"
	"github.com/meshvault/meshvault/internal/miniature"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/domain"
	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// parcel is what one machine gets of a host's whole history.
type parcel struct {
	Packs []parcelPack
	// Drafts are the snapshots, encoded, without what only the catalog knows. Added is the bytes of each one's packs.
	Drafts [][]byte
	Added  []uint64
}

// parcelPack is what one machine gets of a pack.
type parcelPack struct {
	_ struct{} `cbor:",toarray"`
	// Row is the encoded packtable.Pack, and Update the index.Update.
	Row, Update []byte
	// Shard is empty unless the row names the machine's node.
	Shard    []byte
	Metadata uint32
	// Shared says that the host's whole family uses the pack.
	Shared bool
}

// packer turns hosts into parcels.
type packer struct {
	*plan
	at      consensus.Position
	stripes *stripe.Stripes
	// view has all nodes up and empty, in the order of the machines. held has their partitions.
	view *roster.View
	held []partition.Set
}

func newPacker(p *plan, n *stoppedNode) *packer {
	k := &packer{plan: p, at: n.at, stripes: stripe.New(nil, nil, nil, n.config.Credentials.Secret("pack")), view: &roster.View{Layout: consensus.LayoutOf(n.members)}}
	for _, member := range n.members {
		k.view.Nodes = append(k.view.Nodes, &roster.Node{Member: member, Up: true, Report: roster.Report{Booted: n.at, Space: shard.Space{Free: 1 << 50}}})
	}
	k.held = make([]partition.Set, p.Nodes)
	for i, held := range n.partitions() {
		k.held[k.machineOf(n.members[i])] = held
	}
	return k
}

// partitions returns those of each member.
func (n *stoppedNode) partitions() []partition.Set {
	var holders []partition.Node
	for _, member := range n.members {
		holders = append(holders, partition.Node{Name: member.Name, Place: member.Place()})
	}
	return partition.Assign(holders, domain.Outlasts(len(holders))+1)
}

func (p *plan) machineOf(member consensus.Member) int { return slices.Index(p.Addresses, member.Addr) }

// pack returns a host's encoded parcel for each machine.
func (k *packer) pack(host int) ([][]byte, error) {
	parcels, folders := make([]parcel, k.Nodes), k.folders(host)
	own := &packSink{packer: k, parcels: parcels}
	shared := &packSink{packer: k, parcels: parcels, shared: true}
	sinks := [2]sink{own, discard{}}
	if k.headsFamily(host) {
		sinks[1] = shared
	}
	var all parcel
	var lastRoot chunk.Name
	for step := range k.Fill + 1 {
		entries, files, err := advanceAll(folders, sinks)
		if err != nil {
			return nil, err
		}
		root, err := buildRoot(entries, func(n manifest.Node) error {
			if n.Name != lastRoot {
				own.AddNode(upload.Piece{Chunk: n.Chunk})
			}
			return nil
		})
		lastRoot = root
		all.Added = append(all.Added, own.endBackup()+shared.endBackup())
		if err = cmp.Or(err, own.err, shared.err); err != nil {
			return nil, fmt.Errorf("%s: %w", hostName(host), err)
		}
		draft := record.Snapshot{
			Host: hostName(host), Dataset: dataset, Time: time.Now().AddDate(0, 0, step-k.Fill).Add(-time.Hour), Key: record.NewKey(), Root: root,
			Paths: wholeHost, MadeBy: record.JobOf(wholeHost), Tags: []string{strconv.Itoa(step)}, Files: files, Bytes: files * fileChunks * miniature.ChunkSize,
		}
		all.Drafts = append(all.Drafts, draft.Reencode())
	}
	messages := make([][]byte, k.Nodes)
	for i := range parcels {
		all.Packs, parcels[i].Packs = parcels[i].Packs, nil
		messages[i] = kv.Encode(all)
	}
	return messages, nil
}

// packSink fills packs as a node does: with a backup's data and its manifest nodes apart, but for the last of both.
type packSink struct {
	*packer
	parcels     []parcel
	shared      bool
	data, nodes []chunk.Chunk
	added       uint64
	err         error
}

func (s *packSink) AddData(pieces []upload.Piece) {
	for _, p := range pieces {
		if s.data = append(s.data, p.Chunk); len(s.data) == miniature.PackChunks {
			s.seal(s.data)
			s.data = s.data[:0]
		}
	}
}

func (s *packSink) AddNode(p upload.Piece) {
	if s.nodes = append(s.nodes, chunk.Chunk{Name: p.Name, Data: slices.Clone(p.Data)}); len(s.nodes) == miniature.PackChunks {
		s.seal(s.nodes)
		s.nodes = s.nodes[:0]
	}
}

// endBackup returns the bytes of the backup's packs.
func (s *packSink) endBackup() (added uint64) {
	if len(s.data)+len(s.nodes) > miniature.PackChunks {
		s.seal(s.data)
		s.data = s.data[:0]
	}
	if rest := append(s.data, s.nodes...); len(rest) > 0 { //nolint:gocritic // Both are emptied next.
		s.seal(rest)
	}
	added, s.added, s.data, s.nodes = s.added, 0, s.data[:0], s.nodes[:0]
	return added
}

func (s *packSink) seal(chunks []chunk.Chunk) {
	blocks := pack.DescribeAll(block.Build(chunks))
	code, holders, err := s.stripes.Place(s.view, uint32(pack.SealedSize(blocks)), false, nil)
	if err != nil {
		s.err = err
		return
	}
	id := pack.NewID()
	sealed := s.stripes.Cipher(id).Seal(make([]byte, 0, code.Room(len(holders))), blocks)
	row := packtable.Pack{ID: id, Size: uint32(len(sealed.Bytes)), Trailer: sealed.Trailer.Offset, Chunks: uint32(len(chunks)), Third: len(holders) == code.Width()}
	for _, n := range holders {
		row.Shards = append(row.Shards, packtable.Shard{Node: n.ID, Stamp: s.at, Nonce: rand.Uint32()})
	}
	s.added += uint64(row.Size)
	encoded := kv.Encode(&row)
	for i := range s.parcels {
		s.parcels[i].Packs = append(s.parcels[i].Packs, parcelPack{Row: encoded, Update: index.Update(id, sealed.Entries, s.held[i]), Metadata: max(sealed.Metadata, 1), Shared: s.shared})
	}
	for i, data := range row.Code().Encode(sealed.Bytes, len(holders)) {
		packs := s.parcels[s.machineOf(holders[i].Member)].Packs
		packs[len(packs)-1].Shard = data
	}
}
