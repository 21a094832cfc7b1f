// Package openbug is for the tests that show the open bugs of docs/known-issues.md.
package openbug

import "testing"

// Report says whether a bug has shown. A case without the bug's trigger fails if it has.
// A case with the trigger only logs that it has not, since that harms no user.
func Report(t testing.TB, triggered, shown bool, format string, args ...any) {
	t.Helper()
	switch {
	case shown && !triggered:
		t.Errorf(format, args...)
	case triggered && !shown:
		t.Logf("THE BUG DID NOT SHOW: "+format, args...)
	}
}
