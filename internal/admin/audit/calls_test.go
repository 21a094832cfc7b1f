package audit

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// unaudited are the calls that hosts or viewers may make, and whose requests are not api.Audited.
var unaudited = strings.Fields(
	// These change nothing.
	`Ahead Audit Await AwaitVerdict BucketPoints Completeness ConsoleLink Credentials Evidence HostHolds Expectations FindLatest Identify ListBuckets
	ListJobs ListLimits ListPolicies ListQuotas ListSites Lost Nights Ping PlanPolicies Prepare PreviewForget Read Report Resolve
	Signatures Snapshots Status Trash Usage WeighNode CentralJobs ListHosts ListRuns MatchHosts Poll AskFence ListPlacement PlanPlacement ` +
		// These only prepare a call that is recorded.
		`Begin BeginChange End Renew Upload ` +
		// These write their entry together with their change.
		`Extend IssueBucketKey`)

func TestEveryCallThatHostsMayMakeSaysWhetherItIsAudited(t *testing.T) {
	files, _ := filepath.Glob("../../api/*.go")
	var all strings.Builder
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		all.Write(text)
	}
	open := regexp.MustCompile(`(\w+) += rpc.Method\[([\w.]+), .*\{\s*Path: .*Allow: [^,}]*(Hosts|Viewers|Operators|writers|readers|listers)`)
	methods := open.FindAllStringSubmatch(all.String(), -1)
	if len(methods) <= len(unaudited) {
		t.Fatalf("only %d calls were found", len(methods))
	}
	for _, m := range methods {
		if !slices.Contains(unaudited, m[1]) && !strings.Contains(all.String(), " *"+m[2]+") Audit()") {
			t.Errorf("if %s changes anything, have %s implement api.Audited, and otherwise list it here", m[1], m[2])
		}
	}
}
