package access

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/trust"
)

const noticesTopic = "access/1/notices" // key of a node's authority -> trust.Notice

func (reg Register) keepNotice() consensus.Command[trust.Notice, rpc.Empty] {
	keep := func(tx kv.Tx, _ consensus.Position, n *trust.Notice) (_ *rpc.Empty, err error) {
		if _, kept := settings.Get(tx, noticesTopic, string(n.Node)); !kept {
			err = settings.Set(reg.Catalog.Log, tx, noticesTopic, string(n.Node), kv.Encode(n))
		}
		return &rpc.Empty{}, err
	}
	return consensus.Command[trust.Notice, rpc.Empty]{Kind: "access.notice", Format: 7, Apply: keep}
}

// keepNotice stores the notice of a request that has revoked its node, if the site's format allows that.
func (s *Service) keepNotice(ctx context.Context, n *trust.Notice, resp *api.RevokeResponse) error {
	if s.creds.CheckNotice(n) != nil || !slices.ContainsFunc(resp.Revoked, func(c api.Credential) bool { return c.Key == n.Node }) {
		return rpc.Errorf(rpc.Invalid, "the notice is not a mesh administrator's, or not of a revoked node")
	}
	keep := s.register.keepNotice()
	if s.group.Format() < keep.Format {
		return nil
	}
	_, err := keep.Propose(ctx, s.group, n)
	resp.Noticed = err == nil
	return err
}

// Notices returns those of the revoked nodes that a host does not yet shun.
func Notices(r kv.Reader, shunned []trust.Fingerprint) (news []trust.Notice) {
	for setting := range settings.All(r, noticesTopic) {
		var n trust.Notice
		if !slices.Contains(shunned, trust.Fingerprint(setting.Key)) && kv.Unmarshal(setting.Value, &n) == nil {
			news = append(news, n)
		}
	}
	return news
}
