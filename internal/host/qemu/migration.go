package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
)

var errMigrating = errors.New("the guest is migrating or has migrated, so its disks may be another QEMU's")

// checkOwner fails with errMigrating unless the disks are this QEMU's. One that a guest has left still
// answers, but has old tables of its images. Locks don't stop it on storage that hosts share.
func (q *qmp) checkOwner() error {
	var guest struct{ Status string }
	var migration struct {
		Status string
		// Sent is set only where the migration began.
		Sent *struct{} `json:"ram"`
	}
	// In this order, a migration that ends in between shows in one of the answers.
	err := cmp.Or(q.call("query-migrate", nil, &migration), q.call("query-status", nil, &guest))
	if refusal, ok := errors.AsType[*refusedError](err); ok && refusal.Class == "CommandNotFound" { // qemu-storage-daemon has no guest.
		return nil
	}
	switch {
	case err != nil:
		return err
	case !slices.Contains([]string{"", "none", "completed", "failed", "cancelled"}, migration.Status):
		return fmt.Errorf("%w (the migration is %q)", errMigrating, migration.Status)
	case slices.Contains([]string{"inmigrate", "finish-migrate", "postmigrate"}, guest.Status),
		guest.Status == "prelaunch" && migration.Sent != nil: // It was reset after the guest had left.
		return fmt.Errorf("%w (its state is %q)", errMigrating, guest.Status)
	}
	return nil
}

// change runs a command that may make QEMU write to an image, now or later.
func (q *qmp) change(command string, arguments object) error {
	if err := q.checkOwner(); err != nil {
		return err
	}
	return q.call(command, arguments, nil)
}

// giveWayToMigration gives up the backup once a migration begins, which the backup's jobs would make fail at its end.
func (s *session) giveWayToMigration(ctx context.Context) {
	for wait.Sleep(ctx, time.Second/4) {
		if errors.Is(s.checkOwner(), errMigrating) {
			_, _ = s.cleanUp(s.Agent) // The view's Close tries again.
			return
		}
	}
}
