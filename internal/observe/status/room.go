package status

import (
	"context"

	"meshvault/internal/api"
	"meshvault/internal/rpc"
)

// Room is the Section on whether the site takes backups. It must follow Storage.
// room returns the error that a write would meet.
func Room(room func(context.Context) error) Section {
	return func(ctx context.Context, s *api.SiteStatus) error {
		if rpc.CodeOf(room(ctx)) == rpc.Full {
			s.Storage.Full = true
			s.Warn("the site is full, and refuses backups; `meshvault usage` shows who filled it")
		}
		return nil
	}
}
