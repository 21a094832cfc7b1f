//go:build linux

package backup_test

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/host/backup"
)

func TestASiteIsToldOfACommitWhoseAnswerWasMissed(t *testing.T) {
	for _, sameRun := range []bool{true, false} {
		t.Run("", func(t *testing.T) {
			h := newHost(t)
			h.write("ledger", []byte("text"))
			h.loseFirstCommitReply()
			var told []bool
			h.site.before = func(req any) error {
				if begin, ok := req.(*api.BeginRequest); ok {
					told = append(told, begin.Unconfirmed)
				}
				return nil
			}
			if sameRun {
				h.options.Cache = nil
			}
			job, err := backup.Prepare(h.options)
			h.must(err)
			_, lost := h.site.run(h.Context(), job)
			if !sameRun {
				job, err = backup.Prepare(h.options)
				h.must(err)
			}
			_, err = h.site.run(h.Context(), job)
			h.must(err)
			if lost == nil || !slices.Equal(told, []bool{false, true}) {
				t.Errorf("the site was told %v, after a first try that gave %v", told, lost)
			}
		})
	}
}
