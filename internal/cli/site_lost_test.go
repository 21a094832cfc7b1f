package cli

import (
	"context"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestRetiringWaitsOutASiteThatDiedWhileItsRecordsWereRead(t *testing.T) {
	for unsureFor, answers := range map[time.Duration]bool{0: true, time.Minute: true, time.Hour: false} {
		virtual.Run(t, unsureFor.String(), func(t *testing.T) {
			began := time.Now()
			_, err := awaitLost(t.Context(), func(context.Context) (*api.LostResponse, error) {
				if time.Since(began) < unsureFor {
					return nil, rpc.Errorf(rpc.Rebuilding, "some records are unread")
				}
				return &api.LostResponse{}, nil
			}, t.Logf)
			if took := time.Since(began); (err == nil) != answers || took != min(unsureFor, lostPatience) {
				t.Errorf("it took %v: %v", took, err)
			}
		})
	}
}
