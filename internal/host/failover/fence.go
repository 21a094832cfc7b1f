package failover

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/rpc"
)

// Fence is what this machine remembers of the sites that may have a host's data. A site that has lost its rules would
// take the host, so the host must refuse too. It is kept in the cache, and only a site that has its rules changes it.
// The nil Fence allows every site, and learns nothing.
type Fence struct {
	host, file string

	mu    sync.Mutex
	known api.Fence
}

// RecallFence reads it.
func RecallFence(profile *config.Profile, host string) *Fence {
	f := &Fence{host: host, file: memoryFile(profile, "fence", host)}
	if text, err := os.ReadFile(f.file); err == nil && json.Unmarshal(text, &f.known) != nil {
		f.known = api.Fence{}
	}
	return f
}

// Known returns the fence as it was last learnt.
func (f *Fence) Known() api.Fence {
	if f == nil {
		return api.Fence{}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.known
}

// Learn takes a site's answer, which may be nil.
func (f *Fence) Learn(told *api.Fence) {
	if f == nil || told == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	before, _ := json.Marshal(f.known) // It has only strings and numbers.
	after, _ := json.Marshal(told)
	if told.Fenced || f.known.Fenced {
		if f.known = *told; !slices.Equal(before, after) {
			remember(f.file, string(after))
		}
	}
}

func (f *Fence) request() *api.FenceRequest {
	known := f.Known()
	return &api.FenceRequest{Host: f.host, Rules: known.Rules, Names: known.Names}
}

// Ask learns from a site, if that or this machine knows of any fence. A site of an earlier release would not know the call.
func (f *Fence) Ask(ctx context.Context, site *client.Site) error {
	if f == nil {
		return nil
	}
	if pong, err := client.Call(ctx, site, api.Ping, &rpc.Empty{}); err != nil || !pong.Fences && !f.Known().Fenced {
		return err
	}
	resp, err := client.Call(ctx, site, api.AskFence, f.request())
	if err == nil {
		f.Learn(resp.Fence)
		site.SetMesh(resp.Sites)
	}
	return err
}

// OutsideError says that a site may not have a host's data. It counts as client.ErrUnreachable.
type OutsideError struct{ Why string }

func (e OutsideError) Error() string { return e.Why }

func (OutsideError) Unwrap() error { return client.ErrUnreachable }

// Check fails with an OutsideError if a site is outside the fence.
func (f *Fence) Check(site string) error {
	if f.Known().Allows(site) {
		return nil
	}
	return OutsideError{f.Known().Outside(site, f.host)}
}

// Explain returns an OutsideError in place of a site's refusal, if the fence is the reason for that.
func (f *Fence) Explain(ctx context.Context, site *client.Site, refusal error) error {
	if rpc.CodeOf(refusal) != rpc.Retired || f.Ask(ctx, site) != nil {
		return refusal
	}
	if outside := f.Check(site.Name); outside != nil {
		return outside
	}
	return refusal
}

// ReportFailure tells the first node that is ready of a failed backup, without its message if the host has a fence.
// It repeats nothing.
func ReportFailure(ctx context.Context, profile *config.Profile, sites []config.Site, req *api.FailureRequest) error {
	return atFirstReady(ctx, profile, sites, func(ctx context.Context, n *node) error {
		f := RecallFence(profile, req.Host)
		if n.mayFence || f.Known().Fenced {
			resp, err := api.AskFence.Call(ctx, n.client, n.addr, f.request())
			if err != nil && !f.Known().Fenced {
				return fmt.Errorf("ask for the host's fence: %w", err)
			} else if err == nil {
				f.Learn(resp.Fence)
			}
		}
		if f.Known().Fenced {
			req.Message = api.FencedMessage
		}
		_, err := api.BackupFailed.Call(ctx, n.client, n.addr, req)
		return err
	})
}

// IsOutside reports whether an error is an OutsideError.
func IsOutside(err error) bool { return errors.As(err, new(OutsideError)) }
