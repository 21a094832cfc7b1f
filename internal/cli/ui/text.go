// Package ui writes for people: text that is safe on a terminal, tables, and a
// progress line.
package ui

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/meshvault/meshvault/internal/text"
)

// SafeLines is text.Safe for a message that may have several lines. It indents all
// but the first, so that none can pose as a message of its own.
func SafeLines(message string) string {
	lines := strings.Split(message, "\n")
	for i, line := range lines {
		lines[i] = text.Safe(strings.ReplaceAll(line, "\t", "  "))
	}
	return strings.Join(lines, "\n  ")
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
		texts[i] = text.Safe(fmt.Sprint(cell))
	}
	fmt.Fprintln(t.w, strings.Join(texts, "\t"))
}

// Flush writes the table.
func (t *Table) Flush() error { return t.w.Flush() }
