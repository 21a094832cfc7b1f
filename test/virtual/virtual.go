// Package virtual runs tests in parallel, each on its own virtual clock. The
// clock moves only when every goroutine of the test waits, so no time-out fires
// because the machine is busy. docs/dev/testing.md has the rules for such tests.
package virtual

import (
	"testing"
	"testing/synctest"
	"time"
)

// Test runs test on virtual time.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Parallel()
	protectRaceDetector()
	synctest.Test(t, func(t *testing.T) {
		// The clock stops with the last cleanup, and a goroutine that still waited for a time-out would count as leaked.
		t.Cleanup(func() { time.Sleep(10 * time.Minute) })
		test(t)
	})
}

// Run runs a subtest on virtual time.
func Run(t *testing.T, name string, test func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { Test(t, test) })
}
