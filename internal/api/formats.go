package api

import "github.com/meshvault/meshvault/internal/version"

// Formats says how far an upgrade has come.
type Formats struct {
	// InSite is on among the site's nodes, so no program that lacks it can run there. BetweenSites is on towards the other sites too.
	InSite       version.Format `json:"in_site"`
	BetweenSites version.Format `json:"between_sites"`
	// Newest is the highest that the site knows of. It waits for OldNodes, which are its own, and for OldSites.
	Newest   version.Format `json:"newest"`
	OldNodes []string       `json:"waits_for_nodes"`
	OldSites []string       `json:"waits_for_sites"`
}
