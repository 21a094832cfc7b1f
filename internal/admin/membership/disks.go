package membership

import (
	"context"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
)

func (s *Service) changeDisk(ctx context.Context, req *api.DiskRequest) (*rpc.Empty, error) {
	m, err := s.member(req.Node)
	if err != nil {
		return nil, err
	}
	return nil, s.Repair.ChangeDisk(ctx, m.ID, req.Path, req.Remove)
}

func (s *Service) acceptLoss(ctx context.Context, _ *rpc.Empty) (*api.AcceptedLoss, error) {
	packs, err := s.Repair.AcceptLoss(ctx)
	if err != nil {
		return nil, err
	}
	copies, err := s.Repair.GiveUpCopies(ctx)
	return &api.AcceptedLoss{Packs: packs, Copies: copies}, err
}
