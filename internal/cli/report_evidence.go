package cli

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/text"
)

// addSince adds the flag for a period that ends now.
func addSince(cmd *cobra.Command, since *time.Duration, usage string) {
	cmd.Flags().Func("since", usage, func(value string) (err error) {
		if *since, err = parseLockLength(value); err != nil || *since <= 0 || *since > api.MaxLock {
			return errors.New(`write a number above 0 and a unit, as in "1y", "90d" or "12h"`)
		}
		return nil
	})
}

func (a *app) reportEvidence(ctx context.Context, since time.Duration, asCSV bool) error {
	resp, err := ask(ctx, a, api.Evidence, &api.EvidenceRequest{Since: since})
	if err != nil {
		return err
	}
	due, met := 0, 0
	for _, row := range resp.Datasets {
		due, met = due+row.Due, met+row.Met
	}
	if met < due && resp.Remembers < since {
		a.messages.Printf("warning: this site has run for %s. An earlier night may count as missed if its snapshot has been freed; an older site knows more", text.Elapsed(resp.Remembers))
	}
	switch {
	case a.json:
		return a.printJSON(resp.Datasets)
	case asCSV:
		return csv.NewWriter(a.stdout).WriteAll(evidenceCells(resp.Datasets))
	}
	table := ui.NewTable(a.stdout, "HOST", "DATASET", "DUE", "MET", "HELD AT", "TEST RESTORE")
	for _, row := range resp.Datasets {
		table.Row(row.Host, cmp.Or(row.Dataset, "(never seen)"), row.Due, row.Met, heldAt(&api.DatasetReport{Sites: row.Sites, Away: row.Away}), tested(row.TestRestore))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	return a.printf("%d of %s had a backup.", met, text.Count(due, "due night"))
}

func evidenceCells(rows []api.DatasetEvidence) [][]string {
	date := func(t time.Time) string {
		if t.IsZero() {
			return ""
		}
		return t.UTC().Format(time.RFC3339)
	}
	cells := [][]string{{"host", "dataset", "due", "met", "last_backup", "sites", "sites_out_of_contact", "test_passed", "test_failed", "findings"}}
	for _, row := range rows {
		passed, failed := cmp.Or(row.TestRestore.Passed, &api.TestRestore{}), cmp.Or(row.TestRestore.Failed, &api.TestRestore{})
		cells = append(cells, []string{
			asText(row.Host), asText(row.Dataset), strconv.Itoa(row.Due), strconv.Itoa(row.Met), date(row.LastBackup),
			asText(strings.Join(row.Sites, " ")), asText(strings.Join(row.Away, " ")), date(passed.Time), date(failed.Time), strings.Trim(fmt.Sprint(row.Findings), "[]"),
		})
	}
	return cells
}

// notText matches what a spreadsheet would take for a formula, a number or a date.
var notText = regexp.MustCompile(`^\s*[=+@-]|^[0-9][0-9.eE/:-]*$`)

// asText marks a name with an apostrophe if a spreadsheet would otherwise not keep it as it is.
func asText(name string) string {
	if name = text.Safe(name); notText.MatchString(name) {
		return "'" + name
	}
	return name
}
