// Package ui writes for people: text that is safe on a terminal, tables, and a
// progress line.
package ui

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/meshvault/meshvault/internal/text"
)

// Safe is text.Safe.
func Safe(s string) string { return text.Safe(s) }

// SafeLines is Safe for a message that may have several lines. It indents all
// but the first, so that none can pose as a message of its own.
func SafeLines(message string) string {
	lines := strings.Split(message, "\n")
	for i, line := range lines {
		lines[i] = Safe(strings.ReplaceAll(line, "\t", "  "))
	}
	return strings.Join(lines, "\n  ")
}

// Bytes is text.Bytes.
func Bytes[N ~int | ~int64 | ~uint64](n N) string { return text.Bytes(n) }

// Count is text.Count.
func Count[N ~int | ~int64 | ~uint64](n N, noun string) string { return text.Count(n, noun) }

// Time formats an instant in the local time zone.
func Time(t time.Time) string { return t.Local().Format(time.DateTime) }

// Elapsed formats a duration with a precision that suits its size.
func Elapsed(d time.Duration) string {
	switch {
	case d < time.Second:
		return d.Round(time.Millisecond).String()
	case d < time.Minute:
		return d.Round(100 * time.Millisecond).String()
	}
	return d.Round(time.Second).String()
}

// Table aligns rows of safe text in columns.
type Table struct{ w *tabwriter.Writer }

// NewTable starts a table, with a heading unless none is given.
func NewTable(w io.Writer, heading ...any) *Table {
	t := &Table{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)}
	if len(heading) > 0 {
		t.Row(heading...)
	}
	return t
}

// Row adds a row, formatting each cell as fmt.Sprint does.
func (t *Table) Row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = Safe(fmt.Sprint(cell))
	}
	fmt.Fprintln(t.w, strings.Join(texts, "\t"))
}

// Flush writes the table.
func (t *Table) Flush() error { return t.w.Flush() }
