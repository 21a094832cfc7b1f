package membership

import (
	"context"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
)

func (s *Service) changeDisk(ctx context.Context, req *api.DiskRequest) (*rpc.Empty, error) {
	m, err := current(s, func(ctx context.Context, req *api.DiskRequest) (*consensus.Member, error) {
		m, err := s.member(req.Node)
		if err != nil {
			return nil, err
		}
		return &m, s.Repair.ChangeDisk(ctx, m.ID, req.Path, req.Remove, req.Next...)
	})(ctx, req)
	if err != nil || req.Remove || len(req.Next) > 0 {
		return nil, err
	}
	return nil, s.Repair.AwaitDisks(ctx, m.ID) // The move may take hours, so it has no part in current's time limit.
}

func (s *Service) acceptLoss(ctx context.Context, _ *rpc.Empty) (*api.AcceptedLoss, error) {
	packs, err := s.Repair.AcceptLoss(ctx)
	if err != nil {
		return nil, err
	}
	copies, err := s.Repair.GiveUpCopies(ctx)
	return &api.AcceptedLoss{Packs: packs, Copies: copies}, err
}
