package client

import (
	"context"
	"slices"
)

// A call gives a site up early only for the sake of another that can take the caller's work.

type leavingKey struct{}

// LeavingOnlyFor returns a context whose calls count only on the other sites that could take the work, as can says at each moment.
// can must be safe for concurrent use. Without such a site, a call is as patient as at the last one.
func LeavingOnlyFor(ctx context.Context, can func(site string) bool) context.Context {
	return context.WithValue(ctx, leavingKey{}, can)
}

// able returns those of some sites that could take the work of a context.
func able(ctx context.Context, sites []*Site) []*Site {
	can, limited := ctx.Value(leavingKey{}).(func(string) bool)
	if !limited {
		return sites
	}
	return slices.DeleteFunc(slices.Clone(sites), func(s *Site) bool { return !can(s.Name) })
}

// AbleFallbacks returns the Fallbacks that could take the work of a context.
func (s *Site) AbleFallbacks(ctx context.Context) []*Site { return able(ctx, s.Fallbacks) }

// timing returns the site's Timing for the work of a context.
func (s *Site) timing(ctx context.Context) Timing {
	if len(s.Fallbacks) > 0 && len(s.AbleFallbacks(ctx)) == 0 {
		return s.Timing.LastResort()
	}
	return s.Timing
}
