package ingest

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/snapshots/nameset"
)

const (
	// maxSent bounds the new chunks of one backup, which is 8 TiB.
	maxSent = 1 << 27
	// spillBatch is how many chunks of receipts are read at once.
	spillBatch = 16
)

// signer signs receipts with a key that every node of the mesh has.
type signer [32]byte

func (s signer) sign(host string, names []chunk.Name) (mac [32]byte) {
	h := hmac.New(sha256.New, s[:])
	h.Write(append(binary.AppendUvarint(nil, uint64(len(host))), host...))
	for i := range names {
		h.Write(names[i][:])
	}
	h.Sum(mac[:0])
	return mac
}

// genuine reports whether the receipts were all issued to the host.
func (s signer) genuine(host string, receipts []api.Receipt) bool {
	return !slices.ContainsFunc(receipts, func(r api.Receipt) bool {
		mac := s.sign(host, r.Names)
		return !hmac.Equal(mac[:], r.MAC[:])
	})
}

// receipts checks a commit's receipts, and fills and seals sent. missing are
// chunks of spilled receipts that the host must send again.
func (in *Service) receipts(ctx context.Context, req *api.CommitRequest, sent *nameset.Set) (missing []chunk.Name, err error) {
	if !in.signer.genuine(req.Host, req.Receipts) {
		return nil, rpc.Errorf(rpc.Denied, "a receipt was not issued to host %s by this mesh; remove the host's cache and back up again", req.Host)
	}
	if err := accept(sent, req.Receipts); err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(req.Spilled, spillBatch) {
		spilled, err := in.Store.Lenient.Get(ctx, batch)
		if err != nil {
			return nil, err
		}
		for i, data := range spilled {
			// Anything but this host's own receipts reads as absent, so naming a chunk here tells nothing of it.
			if receipts, err := api.DecodeReceipts(data); err != nil || len(receipts) == 0 || !in.signer.genuine(req.Host, receipts) {
				missing = append(missing, batch[i])
			} else if err := accept(sent, receipts); err != nil {
				return nil, err
			}
		}
		if len(missing) >= api.MaxMissing {
			return missing[:api.MaxMissing], nil
		}
	}
	return missing, noRoom(sent.Seal())
}

func accept(sent *nameset.Set, receipts []api.Receipt) error {
	for _, r := range receipts {
		if sent.Added()+len(r.Names) > maxSent {
			return rpc.Errorf(rpc.Invalid, "a backup may add at most %d chunks; split the dataset", maxSent)
		}
		if err := sent.Add(r.Names); err != nil {
			return noRoom(err)
		}
	}
	return nil
}

// noRoom has the host take a commit to another node if this one can't write the set's file.
func noRoom(err error) error {
	if err != nil {
		return rpc.Errorf(rpc.Unavailable, "sorting the backup's receipts: %w", err)
	}
	return nil
}
