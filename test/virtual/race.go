//go:build race

package virtual

import "runtime"

// protectRaceDetector limits the process to one thread of Go code. Go 1.26 gives all the
// timers of a virtual clock one context in the race detector, which crashes if two threads
// fire timers at once (go.dev/issue/78156). The detector goes by the order that
// synchronisation gives, so it finds races on one thread too.
func protectRaceDetector() { runtime.GOMAXPROCS(1) }
