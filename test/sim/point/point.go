// Package point counts the places that a simulation's nodes pass, lets faults strike
// there, and switches mutations on. Package overlay puts the calls into the nodes' code at build time.
// A simulation has its operating system process to itself, so the state is global.
package point

import (
	"fmt"
	"slices"
	"time"
)

const effectsAtOnce = 2000

// Point is a place in the code.
type Point struct {
	File     string // below internal/
	Line     int
	Function string
	// Effect names the call that comes next. It is empty at the start of a branch.
	Effect string
	Passes int
}

var (
	all     []*Point
	planted []string
	// effects counts those that were passed at one instant.
	instant time.Time
	effects int
	// BeforeEffect is called before every effect, on the goroutine that is about to cause it.
	BeforeEffect func(*Point)
)

// Mutable says that the build holds the mutations.
const Mutable = false

// Plant puts mutations in force.
func Plant(names []string) { planted = names }

// Planted reports whether a mutation is in force.
func Planted(name string) bool { return slices.Contains(planted, name) }

// Register makes a file's points known, and returns them.
func Register(points []Point) []Point {
	for i := range points {
		all = append(all, &points[i])
	}
	return points
}

// All returns every point of the program.
func All() []*Point { return all }

// Pass notes that a goroutine is at the point.
func (p *Point) Pass() {
	p.Passes++
	if p.Effect == "" {
		return
	}
	// Computing takes no virtual time, so a loop that waits for some to pass must be given it.
	if now := time.Now(); !now.Equal(instant) {
		instant, effects = now, 0
	} else if effects++; effects > effectsAtOnce {
		time.Sleep(time.Millisecond)
	}
	if BeforeEffect != nil {
		BeforeEffect(p)
	}
}

func (p *Point) String() string {
	if p.Effect == "" {
		return fmt.Sprintf("%s:%d (%s)", p.File, p.Line, p.Function)
	}
	return fmt.Sprintf("%s:%d (%s, before %s)", p.File, p.Line, p.Function, p.Effect)
}

// Unless returns value, or the zero of its type if a mutation takes it away.
func Unless[T any](planted bool, value T) (kept T) {
	if !planted {
		kept = value
	}
	return kept
}
