package zstandard

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"sync"
	"time"
)

const (
	// A program hangs if it has neither read nor written at hungLooks looks in a row, or has not ended
	// after mostLooks. Looks are counted, and not time, so that a pause of the whole machine is no hang.
	hungLooks, mostLooks = 20, 300
	// DroppedFor is how long a program that has hung is not run again.
	DroppedFor = time.Hour
)

// lookEvery is changed only by tests.
var lookEvery = time.Second

var errHung = errors.New("it has hung")

// hangs has the time at which each of the machine's programs last hung, by its path.
var hangs sync.Map

// Dropped reports whether the encoder is a program that has lately hung. Run then fails at once.
func (e Encoder) Dropped() bool {
	at, hung := hangs.Load(e.Path)
	return hung && time.Since(at.(time.Time)) < DroppedFor
}

// DroppedPrograms returns the paths of those that are Dropped.
func DroppedPrograms() (paths []string) {
	for path := range hangs.Range {
		if e := (Encoder{Path: path.(string)}); e.Dropped() {
			paths = append(paths, e.Path)
		}
	}
	slices.Sort(paths)
	return paths
}

// runProgram appends the program's output to out. It returns soon after a hang or the end of ctx, even if the program can't be killed.
func (e *Encoder) runProgram(ctx context.Context, out []byte, args []string, input io.Reader) ([]byte, error) {
	if e.Dropped() {
		return nil, errHung
	}
	ctx, kill := context.WithCancel(ctx)
	defer kill()
	p := &pipes{input: input, out: out, most: len(out) + MaxOutput, kill: kill}
	defer p.close()
	cmd := exec.CommandContext(ctx, e.Path, args...)
	cmd.Env = []string{} // ZSTD_CLEVEL and the like must not count.
	cmd.Stdin, cmd.Stdout, cmd.WaitDelay = p, p, time.Second
	ended := make(chan error, 1)
	go func() { ended <- cmd.Run() }()

	look := time.NewTicker(lookEvery)
	defer look.Stop()
	for looks, idle := 0, 0; looks < mostLooks && idle < hungLooks; looks++ {
		select {
		case err := <-ended:
			if err != nil {
				return nil, fmt.Errorf("%s: %w", e.Path, err)
			}
			return p.close(), nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-look.C:
		}
		idle++
		if p.hasMoved() {
			idle = 0
		}
	}
	hangs.Store(e.Path, time.Now())
	return nil, errHung
}

// pipes are a program's input and output. Once they are closed, the program no longer touches the memory of either.
type pipes struct {
	most int
	kill context.CancelFunc

	mu            sync.Mutex
	input         io.Reader
	out           []byte
	moved, closed bool
}

func (p *pipes) Read(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return 0, io.ErrClosedPipe
	}
	p.moved = true
	return p.input.Read(b)
}

func (p *pipes) Write(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || len(p.out)+len(b) > p.most {
		p.kill()
		return 0, errEnough
	}
	p.out, p.moved = append(p.out, b...), true
	return len(b), nil
}

// hasMoved reports whether any bytes have since it was last called.
func (p *pipes) hasMoved() (moved bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	moved, p.moved = p.moved, false
	return moved
}

// close returns the output.
func (p *pipes) close() []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	return p.out
}
