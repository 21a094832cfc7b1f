package audit

import (
	"context"
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/redact"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/trust"
)

// A search may read the manifests of every snapshot, and gets one entry for them all. Otherwise two searches of a
// fleet would push everything else out of the log. Any caller can claim to search, so file data always gets an entry of its own.
const (
	searchAction  = "snapshots/search"
	searchCommand = "find"
)

// onlySearches reports whether a call that has been handled is part of a search, and hands out nothing but manifest nodes.
func onlySearches(ctx context.Context, call rpc.Request) bool {
	reply, reads := call.Reply().(*api.ReadResponse)
	if !reads || rpc.PurposeOf(ctx).Command != searchCommand {
		return false
	}
	if _, ahead := call.Body.(*api.AheadRequest); ahead {
		return true
	}
	return allNodes(reply.Parts)
}

func allNodes(encoded [][]byte) bool {
	isData := func(c chunk.Chunk) bool {
		_, err := manifest.Children(c.Data)
		return err != nil
	}
	blocks, err := block.DecodeAll(slices.Concat(encoded...))
	return err == nil && !slices.ContainsFunc(blocks, func(b block.Block) bool { return slices.ContainsFunc(b.Chunks, isData) })
}

// RecordSearch notes that the caller in ctx is searching snapshots. The first call of a run writes the entry.
// terms are what the caller says that it looks for, and where. They may name files, so they are sealed.
// They may name those of a host with a fence, so a mesh that has one keeps none.
func (l *Log) RecordSearch(ctx context.Context, terms string) error {
	purpose := rpc.PurposeOf(ctx)
	read := seenRead{key: rpc.Caller(ctx).Key, purpose: purpose}
	if l.reads.has(read) {
		return nil
	}
	e := NewEvent(ctx, searchAction, "the names of files, for "+searchCommand)
	e.Entry.Command, e.Run = searchCommand, purpose.Run
	l.group.Look(func(r kv.Reader) {
		if terms != "" {
			e.Entry.SealedPath = l.names.Seal(r, redact.Text(fmt.Sprintf("%.*s", maxPath, terms)), catalog.AnyHost)
		}
	})
	if err := l.Record(ctx, e); err != nil {
		return err
	}
	l.reads.add(read)
	return nil
}

// announceSearch runs a call with which a client may say that it begins a search.
func (l *Log) announceSearch(ctx context.Context, terms string, handle func() error) error {
	if err := handle(); err != nil || terms == "" || rpc.Caller(ctx).Role == trust.Viewer {
		return err
	}
	return l.RecordSearch(ctx, terms)
}

// searchAtNode runs a part of a search, once the log has its entry.
func (l *Log) searchAtNode(ctx context.Context, req *api.SearchRequest, handle func() error) error {
	if err := l.vetAfresh(ctx); err != nil {
		return err
	}
	if err := l.RecordSearch(ctx, fmt.Sprintf("%q", req.Patterns)); err != nil {
		return err
	}
	return handle()
}
