//go:build !simulation

package process

// Available says that this program has the runtime that processes need.
const Available = false

const unavailable = "simulated processes need the program that package overlay builds"

// group has the shape of the patched runtime's SimProcess, so that ordinary tools can check this package.
type group struct {
	Owner  any
	Getenv func(key string) (string, bool)
	Exit   func(code int, panicked any)
}

func (*group) Enter()    { panic(unavailable) }
func (*group) Stop()     {}
func (*group) Continue() {}
func (*group) Kill()     {}

func currentGroup() *group { return nil }

// Stack returns a number that stands for the caller's chain of calls.
func Stack() uint64 { panic(unavailable) }

func collect() { panic(unavailable) }

func start(uint64) { panic(unavailable) }
