package api

import "github.com/meshvault/meshvault/internal/trust"

// For returns the status as a reader may see it. An operator with a scope gets the figures, but none of the texts and lists, which may name any host.
func (s *SiteStatus) For(reader trust.Identity) *SiteStatus {
	if s == nil || !reader.Scoped() {
		return s
	}
	shown := &SiteStatus{
		Healthy: s.Healthy, Rebuilding: s.Rebuilding, Site: s.Site, AnsweredBy: s.AnsweredBy, Leader: s.Leader, Sites: s.Sites,
		UnconfirmedBy: s.UnconfirmedBy,
		SafeToStop:    s.SafeToStop, StopRisks: []string{}, Problems: []string{}, Warnings: []string{},
		Nodes: s.Nodes, Formats: s.Formats, Storage: s.Storage, Snapshots: s.Snapshots, Peers: s.Peers, Replication: s.Replication,
	}
	if len(s.Problems) > 0 {
		shown.Problem("the site has problems, which an operator without a scope can see")
	}
	return shown
}
