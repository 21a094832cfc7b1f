package jobs

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/host/script"
)

// quotedBytes is how much of a hook's standard error goes into a message. A site keeps the last 250 bytes of a long one.
const quotedBytes = 240

// A hook's last words are waited for so long, if a service that it has started keeps its standard error open.
const successPatience, failurePatience = time.Second, 10 * time.Second

// Transcript keeps the end of what a run's hooks write to standard error. They write to a pipe that always takes
// their words, also with every disk full and after the run has ended. A nil Transcript keeps nothing.
type Transcript struct {
	mu  sync.Mutex
	end []byte
	// open has the function that ends each pipe.
	open []func(patience time.Duration)
}

// Or returns where a hook's standard error is to go, so that it reaches out.
func (t *Transcript) Or(out io.Writer) io.Writer {
	if t == nil {
		return out
	}
	pipe, done := script.Unbreakable(transcriber{t, out})
	t.mu.Lock()
	defer t.mu.Unlock()
	t.open = append(t.open, done)
	return pipe
}

type transcriber struct {
	*Transcript
	out io.Writer
}

func (t transcriber) Write(words []byte) (int, error) {
	t.mu.Lock()
	t.end = append(t.end, words...)
	t.end = t.end[max(0, len(t.end)-quotedBytes):]
	t.mu.Unlock()
	_, _ = t.out.Write(words) // The hook must not fail over its journal.
	return len(words), nil
}

// quote adds to an error the end of what has been written since its last call.
func (t *Transcript) quote(err error) error {
	if t == nil {
		return err
	}
	patience := successPatience
	if err != nil {
		patience = failurePatience
	}
	t.mu.Lock()
	open := t.open
	t.open = nil
	t.mu.Unlock()
	for _, done := range open {
		done(patience)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	said := strings.TrimSpace(strings.ToValidUTF8(string(t.end), ""))
	t.end = nil
	if err == nil || said == "" {
		return err
	}
	return fmt.Errorf("%w: %s", err, strings.ReplaceAll(said, "\n", " | "))
}
