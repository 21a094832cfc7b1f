// Package membership lets administrators add, drain, replace and remove a site's
// nodes. The Raft group guards its own majority. This package guards the data.
package membership

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/repair"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/trust"
)

const (
	// fullRedundancy is the fewest nodes on which a pack has its two spares.
	fullRedundancy = 3
	// patience is how long a change, or a recovery, waits for a leader.
	patience = 15 * time.Second
)

// Service is one node's part.
type Service struct {
	Group  *consensus.Group
	Repair *repair.Repair
	Mesh   members.Mesh
	// Credentials are the node's own.
	Credentials *trust.Credentials
	// VetAround refuses the caller if any node in reach does.
	VetAround func(context.Context) error
}

// Serve answers the calls of api/nodes.go on mux.
func (s *Service) Serve(mux *rpc.Mux) {
	api.AdmitNode.Handle(mux, current(s, s.admit))
	api.DrainNode.Handle(mux, current(s, s.drain))
	api.WeighNode.Handle(mux, current(s, s.weigh))
	api.RemoveNode.Handle(mux, current(s, func(ctx context.Context, req *api.RemoveRequest) (*rpc.Empty, error) {
		return nil, s.Group.Decide(ctx, func(ctx context.Context) error { return s.remove(ctx, req) })
	}))
	api.ChangeDisk.Handle(mux, s.changeDisk)
	api.AcceptLoss.Handle(mux, current(s, s.acceptLoss))
	api.RecoverSite.Handle(mux, s.recoverSite)
}

// recoverSite cannot catch up before it judges its caller, as other calls do. So it asks the nodes in
// reach, and if they are too few to have heard of every revocation, it takes only the kit's word.
func (s *Service) recoverSite(ctx context.Context, req *api.RecoverRequest) (*rpc.Empty, error) {
	if err := s.VetAround(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if s.Credentials.Endorses(req.Endorsement, rpc.Caller(ctx), req.Purpose(s.Mesh.Site)) {
		return nil, s.Group.Recover(ctx, req.Without)
	}
	return nil, s.Group.RecoverWithoutKit(ctx, req.Without)
}

// current runs a handler on an up-to-date node of the site's present machines.
func current[Req, Resp any](s *Service, handler func(context.Context, *Req) (*Resp, error)) func(context.Context, *Req) (*Resp, error) {
	return func(ctx context.Context, req *Req) (*Resp, error) {
		if why := s.Group.Blocked(); why != "" {
			return nil, rpc.Errorf(rpc.Unavailable, "%s: %s", s.Group.Self().Name, why)
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if err := s.Group.Read(ctx, s.Mesh.MaySpeak); err != nil {
			return nil, err
		}
		return handler(ctx, req)
	}
}

func (s *Service) member(name string) (consensus.Member, error) {
	for _, m := range s.Group.Members() {
		if m.Name == name {
			return m, nil
		}
	}
	return consensus.Member{}, rpc.Errorf(rpc.NotFound, "site %s has no node named %q; see meshvault status", s.Mesh.Site, name)
}

func (s *Service) admit(ctx context.Context, req *api.AdmitRequest) (*api.AdmitResponse, error) {
	resp := &api.AdmitResponse{Addr: req.Addr, Installation: s.Group.Installation(), Removed: s.Group.Removed(), Racks: map[string]string{}}
	switch old, err := s.member(req.Name); {
	case req.Replace && err != nil:
		return nil, err
	case req.Replace && req.Addr == "":
		resp.Addr = old.Addr
	case !req.Replace && err == nil && old.Addr != req.Addr:
		return nil, rpc.Errorf(rpc.Conflict, "%s is already a node, at %s; choose another name, or use node replace", old.Name, old.Addr)
	}
	for _, m := range s.Group.Members() {
		if m.Name == req.Name {
			resp.Rack = m.Rack
			continue
		}
		if m.Addr == resp.Addr {
			return nil, rpc.Errorf(rpc.Conflict, "%s is the address of node %s", m.Addr, m.Name)
		}
		resp.Others = append(resp.Others, api.NodeAddress{Name: m.Name, Addr: m.Addr})
		if m.Rack != "" {
			resp.Racks[m.Name] = m.Rack
		}
	}
	if len(resp.Others) >= consensus.MaxMembers {
		return nil, rpc.Errorf(rpc.Full, "a site has at most %d nodes", consensus.MaxMembers)
	}
	if req.Replace {
		return resp, s.Group.AllowReplacement(ctx, req.Name, resp.Addr)
	}
	return resp, s.Group.Allow(ctx, req.Name, resp.Addr)
}

func (s *Service) drain(ctx context.Context, req *api.DrainRequest) (*api.NodeLoad, error) {
	m, err := s.member(req.Name)
	if err == nil && !req.Undo {
		err = s.Repair.CheckDrain(ctx, m.ID)
	}
	if err != nil {
		return nil, err
	}
	if err := s.Group.DrainLeaving(ctx, req.Name, !req.Undo, fullRedundancy); err != nil {
		return nil, err
	}
	return s.weigh(ctx, &api.NodeName{Name: req.Name})
}

func (s *Service) weigh(_ context.Context, req *api.NodeName) (*api.NodeLoad, error) {
	m, err := s.member(req.Name)
	if err != nil {
		return nil, err
	}
	load := s.load(m)
	waits := s.Repair.DrainWaits()
	for _, n := range s.Repair.RecentHealth().Nodes {
		if (n.Full || waits && !n.Draining) && load.Draining && load.Packs > load.LostPacks {
			load.Full = append(load.Full, n.Name)
		}
	}
	return load, nil
}

func (s *Service) load(m consensus.Member) *api.NodeLoad {
	load := &api.NodeLoad{Name: m.Name, Draining: m.Draining, Packs: s.Repair.Needing(m.ID), LostPacks: s.Repair.RemainsOn(m.ID)}
	load.Uncatalogued = s.Repair.Uncatalogued(m.ID)
	// A node that is up also holds part of the index, until it has been drained.
	load.Empty = load.Packs == 0 && len(load.Uncatalogued) == 0 && (!s.Group.Up(m.ID) || s.Repair.Drained(m.ID))
	return load
}

func (s *Service) remove(ctx context.Context, req *api.RemoveRequest) error {
	// An unknown name is left to the group, which knows whether this is a repeat.
	if m, err := s.member(req.Name); err == nil {
		// The drain may have been seen to end at a node with fresher reports than this one's.
		health := s.Repair.Health(ctx)
		switch load := s.load(m); {
		case load.Empty, len(s.Group.Members()) <= fullRedundancy: // The group refuses that, with or without Force.
		case load.Stuck() != nil && (!req.Force || s.Group.Up(m.ID)): // Nothing can be saved from a dead node.
			return load.Stuck()
		case !req.Force:
			return rpc.Errorf(rpc.Conflict, "%s is not empty (it has shards of %d packs); first run: meshvault node drain %[1]s --wait, "+
				"or pass --force to have the others rebuild what it holds", m.Name, load.Packs)
		case health.Spares < 1:
			return rpc.Errorf(rpc.Conflict, "some data has no spare, and may need %s; bring nodes back, or wait for the repair", m.Name)
		}
	}
	if req.Unjoined {
		return s.Group.Bar(ctx, req.Name, fullRedundancy)
	}
	return s.Group.RemoveLeaving(ctx, req.Name, fullRedundancy)
}
