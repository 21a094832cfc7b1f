package buckets_test

import (
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/test/openbug"
	"github.com/meshvault/meshvault/test/virtual"
)

// These show limits of docs/promises.md, and bugs of docs/known-issues.md. Each also has a case without the trigger.

func TestKnownBugAnObjectThatCrossedBeforeItsKeyGetsNoRestorePoint(t *testing.T) {
	t.Parallel()
	for name, sealed := range map[string]bool{"its site is lost before the seal": false, "its site is lost later": true} {
		virtual.Run(t, name, func(t *testing.T) {
			kept := crossThenLose(t, func(a, _ site) func() {
				release := sync.OnceFunc(a.holdSeals())
				t.Cleanup(release)
				return func() {
					if sealed {
						release()
						time.Sleep(10 * time.Second)
					}
				}
			})
			openbug.Report(t, !sealed, !kept, "the object is kept: %v", kept)
		})
	}
}

// A client's first try is refused. Its second goes into a cut and is given up, and the client writes the key again by another route.
func TestKnownBugARefusedUploadThatIsGivenUpInASecondCutUndoesALaterWrite(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string]bucket.Settings{"with versions": {Versioning: bucket.Enabled}, "without": {}} {
		virtual.Run(t, name, func(t *testing.T) {
			s, _ := start(t, 1, settings)
			s.awaitFormat()
			var err error
			for range 2 {
				time.Sleep(time.Second)
				delay := bucket.Delay{Left: time.Now(), InBody: true}
				time.Sleep(time.Second)
				s.apply(putOf("k", "later"))
				err = s.arriveAfter(delay, putOf("k", "given up"))
			}
			got := s.etagOf("k")
			openbug.Report(t, settings.Versioning == bucket.Enabled, got != "later", "the key has %q, and the second try got %v", got, err)
		})
	}
}

// The write is held up for two seconds, which its date does not prove.
func TestKnownBugAGivenUpWriteUndoesALaterOneThatHasYetToCross(t *testing.T) {
	t.Parallel()
	for name, crossed := range map[string]bool{"the later write has yet to cross": false, "it has crossed": true} {
		virtual.Run(t, name, func(t *testing.T) {
			a, m := start(t, 2, bucket.Settings{})
			b := a.other(1)
			a.awaitFormat()
			b.Eventually("the bucket", func() bool { return b.head().Exists })
			time.Sleep(10 * time.Second)
			m.Cut(m.Sites[0], m.Sites[1])
			left := time.Now()
			time.Sleep(time.Second)
			b.apply(putOf("k", "later"))
			if time.Sleep(time.Second); crossed {
				m.Heal()
				a.Eventually("the later write", func() bool { return a.etagOf("k") == "later" })
			}
			err := a.arriveAfter(bucket.Delay{Left: left}, putOf("k", "given up"))
			a.put("end", []byte("end"))
			m.Heal()
			b.await("end", "end")
			got := b.etagOf("k")
			openbug.Report(t, !crossed, got != "later", "the key has %q, and the given-up write got %v", got, err)
		})
	}
}
