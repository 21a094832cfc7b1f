package ui

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/term"
	"golang.org/x/text/width"

	"github.com/meshvault/meshvault/internal/text"
)

const (
	redrawEvery = 200 * time.Millisecond
	eraseLine   = "\r\x1b[K"
)

// Messages is standard error: lines that stay, and on a terminal one progress
// line below them. It is safe for concurrent use.
type Messages struct {
	w io.Writer
	// columns returns the terminal's width, and 0 if there is no terminal.
	columns func() int

	mu    sync.Mutex
	drawn bool // the cursor stands after a progress line
}

// NewMessages writes to w.
func NewMessages(w io.Writer) *Messages {
	return &Messages{w: w, columns: func() int {
		f, ok := w.(*os.File)
		if !ok || os.Getenv("TERM") == "dumb" {
			return 0
		}
		columns, _, err := term.GetSize(int(f.Fd()))
		if err == nil && columns == 0 {
			return 80
		}
		return max(columns, 0)
	}}
}

// Printf writes one line, made safe.
func (m *Messages) Printf(format string, args ...any) {
	m.print(text.Safe(fmt.Sprintf(format, args...)))
}

// Error writes the error that ends a command.
func (m *Messages) Error(err error) { m.print("meshvault: " + SafeLines(err.Error())) }

func (m *Messages) print(line string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.erase()
	fmt.Fprintln(m.w, line)
}

func (m *Messages) erase() {
	if m.drawn {
		fmt.Fprint(m.w, eraseLine)
		m.drawn = false
	}
}

// Progress shows what line returns, a few times a second and from another
// goroutine, until stop is first called. Without a terminal it does nothing.
func (m *Messages) Progress(line func() string) (stop func()) {
	if m.columns() == 0 {
		return func() {}
	}
	done := make(chan struct{})
	var drawing sync.WaitGroup
	drawing.Go(func() {
		ticker := time.NewTicker(redrawEvery)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				m.draw(clip(text.Safe(line()), m.columns()-1))
			case <-done:
				m.draw("")
				return
			}
		}
	})
	return sync.OnceFunc(func() {
		close(done)
		drawing.Wait()
	})
}

func (m *Messages) draw(line string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.drawn || line != "" {
		fmt.Fprint(m.w, eraseLine+line)
	}
	m.drawn = line != ""
}

// clip cuts text to fit, since a line that wraps can't be erased.
func clip(text string, columns int) string {
	for i, r := range text {
		columns--
		if kind := width.LookupRune(r).Kind(); kind == width.EastAsianWide || kind == width.EastAsianFullwidth {
			columns--
		}
		if columns < 0 {
			return text[:i]
		}
	}
	return text
}
