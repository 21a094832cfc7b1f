package cli

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
)

func TestTheMorningCheckOfABadNightFitsOnAScreen(t *testing.T) {
	r := api.HostReport{Failures: []api.FailureGroup{{Cause: api.Cause("source"), Hosts: 500}}}
	for i := range 12_000 {
		row := api.DatasetReport{Host: fmt.Sprint("host-", i), Findings: []api.Finding{api.MissingCopies}, ByAbsence: true}
		if i < 500 {
			row.Findings, row.ByAbsence, row.Failures = []api.Finding{api.Failed}, false, []api.Failure{{Cause: "source", Message: "no disk"}}
		}
		r.Datasets = append(r.Datasets, row)
	}
	for all, lines := range map[bool]int{false: 31, true: 12_504} {
		var out bytes.Buffer
		reportFailures(&out, &r, all)
		reportDatasets(&out, &r, all)
		if got := strings.Count(out.String(), "\n"); got != lines || !all && !strings.Contains(out.String(), "and 480 more") {
			t.Errorf("with all = %v there are %d lines:\n%.4000s", all, got, &out)
		}
	}
}

func TestNamesStayTextInASpreadsheet(t *testing.T) {
	for name, want := range map[string]string{"web-1": "web-1", "1st": "1st", "=1+1": "'=1+1", "@SUM(A1)": "'@SUM(A1)", "-x": "'-x", "007": "'007", "1e5": "'1e5", "3-4": "'3-4"} {
		if got := evidenceCells([]api.DatasetEvidence{{Host: name, Dataset: name}})[1]; got[0] != want || got[1] != want {
			t.Errorf("%q is written as %q", name, got)
		}
	}
}
