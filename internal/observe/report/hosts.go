// Package report is the morning check: which hosts need a look, and how every
// site is. The command line, the console and the metrics all show what it finds.
package report

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/admin/jobs"
	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buckets/across"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/retention"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/trust"
)

const (
	// copyPatience is how long a site in contact may lack a snapshot without a finding.
	copyPatience = 12 * time.Hour
	largestHosts = 5
)

// Conditions are what the catalog does not know of the sites.
type Conditions struct {
	// Away are out of contact or can't read their data, so their copies don't count. Full ones can take no more.
	Away, Full []string
	// Misplaced are the datasets of which a site has said that it lists a snapshot outside the fence.
	Misplaced map[catalog.DatasetName]bool
	// Unsaved is what each host's unfinished and freed backups have added.
	Unsaved map[string]usage.Unlisted
	Buckets []api.Bucket
	// Reader is whom the report is for. It has only the hosts that this one sees.
	Reader trust.Identity
}

// judge judges the datasets of one state of the catalog.
type judge struct {
	Conditions
	histories catalog.Histories
	now       time.Time
	elapsed   time.Duration
	placed    members.Placement
	expected  expectations
	book      *jobs.Book
	dues      dues
	r         kv.Reader
	// enrolled holds the hosts that have had a credential: false if each of those
	// has been revoked by itself. One that went with its node or issuer leaves a host that should be backing up.
	enrolled map[string]bool
	// listsObjects reports whether a site has any object of a bucket.
	listsObjects func(b api.Bucket, site string) bool
}

// judge judges every host. Of the catalog it reads only what has changed.
func (f *figures) judge(r kv.Reader, now time.Time, sites Conditions) *api.HostReport {
	cat := f.cat
	if progress := rebuild.StatusOf(cat.Mesh, r); progress.Stage == rebuild.Replaying { // Half a history would accuse hosts of what is long past.
		hosts := summarize([]api.DatasetReport{}, now)
		hosts.Incomplete = progress.String()
		return hosts
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	enrolled := f.update(r, now, 0)
	j := judge{
		Conditions: sites, histories: cat.Snapshots.Histories(r), now: now, elapsed: cat.Trash.Elapsed(r), placed: cat.Mesh.Placement(r),
		expected: f.expected, enrolled: enrolled, r: r,
		listsObjects: func(b api.Bucket, site string) bool {
			return across.ListsObjects(r, cat, bucket.ID{Owner: b.Host, Name: b.Name}, site)
		},
	}

	usages, grown := f.fleet.Measure(cat, r, now, sites.Unsaved), map[string]func(dataset string) bool{}
	usages = slices.DeleteFunc(usages, func(u api.HostUsage) bool { return !sites.Reader.Sees(u.Host) })
	largest := []api.HostUsage{}
	for i, u := range usages {
		if u.Grown {
			grown[u.Host] = f.fleet.GrownIn(cat, r, u.Host, now, sites.Unsaved[u.Host])
		}
		if u.AddedBytes > 0 && (i < largestHosts || u.Grown && len(largest) < 2*largestHosts) {
			u.WouldFreeBytes = 0 // The report is about last night.
			largest = append(largest, u)
		}
	}

	rows, seen, covered := make([]api.DatasetReport, 0, len(f.datasets.Values)), map[catalog.DatasetName]bool{}, retention.Covered(r)
	central := f.central(&j, r)
	for name, d := range f.datasets.Values {
		row := j.dataset(d)
		if found := central.findings(name, d); found != nil {
			row.Findings = gravestFirst(append(row.Findings, found...))
		}
		if sites.Misplaced[name] {
			row.Findings = gravestFirst(append(row.Findings, api.Misplaced))
		}
		row.TestRestore = f.tests.Values[name]
		if row.TestRestore.Failed != nil && !row.Trashed {
			row.Findings = gravestFirst(append(row.Findings, api.Unrestorable))
		}
		if in := grown[name.Host]; in != nil && in(name.Dataset) {
			row.Findings = gravestFirst(append(row.Findings, api.Grown))
		}
		if d.changingPathsAfter != nil && now.After(*d.changingPathsAfter) && covered(name) {
			row.Findings = gravestFirst(append(row.Findings, api.PilingUp))
		}
		rows = append(rows, row)
		seen[name], seen[catalog.DatasetName{Host: name.Host}] = true, true
	}
	rows = append(rows, central.neverRan(seen)...) // A bucket can meet an expectation, but stands in for no job.
	for _, b := range sites.Buckets {
		if !b.ReadOnly {
			rows = append(rows, j.bucket(b))
			seen[catalog.DatasetName{Host: b.Host, Dataset: b.Name}], seen[catalog.DatasetName{Host: b.Host}] = true, true
		}
	}
	rows = append(rows, j.agedOut(seen)...)
	rows = append(rows, j.neverSeen(seen)...)
	uncovered := central.uncovered(rows)
	standing, _ := f.sortFailures()
	rows = slices.DeleteFunc(j.withFailures(rows, standing), func(row api.DatasetReport) bool { return !sites.Reader.Sees(row.Host) })
	hosts := summarize(f.excuseRetired(r, rows), now)
	hosts.Absences = j.absences(hosts.Datasets)
	hosts.Largest, hosts.Jobs, hosts.Uncovered = largest, central.book.Notices(central.hosts, now), uncovered
	if sites.Reader.Scoped() { // A notice names a job's patterns, which may be other hosts.
		hosts.Jobs, hosts.Uncovered = []api.JobNotice{}, slices.DeleteFunc(uncovered, func(host string) bool { return !sites.Reader.Sees(host) })
	}
	return hosts
}

func (j *judge) dataset(now *digest) api.DatasetReport {
	expected := now.expected
	if len(now.snapshots) == 0 {
		row := j.describe(j.withSites(*now.trashed, now.claims[0]))
		if !expected.Never && !row.Revoked {
			row.Findings = []api.Finding{api.InTrash}
		}
		return row
	}

	var shown api.DatasetReport
	var all []api.Finding
	last := now.snapshots[0].Snapshot.Time
	for i, kept := range now.snapshots {
		e := j.withSites(*kept, now.claims[i])
		if made := e.Snapshot.Time; made.After(last) && !made.After(j.now) {
			last = made
		}
		row := j.describe(e)
		row.Findings = j.findings(e, &row)
		if !expected.Never && slices.Contains(now.due, kept) && !madeCentrally(e) && j.age(e) > expected.Within {
			row.Findings = gravestFirst(append(row.Findings, api.Late))
		}
		if i == 0 || rank(&row) < rank(&shown) {
			shown = row
		}
		all = append(all, row.Findings...)
	}
	if now.awaitsUpgrade {
		all = append(all, api.Unjudged)
	}
	if now.cloned {
		all = append(all, api.TwoMachines)
	}
	if now.heads > 1 {
		all = append(all, api.Siblings)
	}
	shown.Findings, shown.LastBackup = gravestFirst(all), last
	return shown
}

// agedOut returns a row for each late dataset of which an age limit has left nothing, unless seen has it, and adds those to seen.
func (j *judge) agedOut(seen map[catalog.DatasetName]bool) (rows []api.DatasetReport) {
	for name, last := range catalog.AgedOut(j.r, func(name catalog.DatasetName) bool { return !seen[name] }) {
		if within := j.dues.within(j.r, name); within > 0 && j.now.Sub(last) > within {
			rows = append(rows, api.DatasetReport{
				Host: name.Host, Dataset: name.Dataset, Findings: []api.Finding{api.Late}, Time: last, LastBackup: last, Revoked: j.revoked(name.Host),
			})
			seen[name], seen[catalog.DatasetName{Host: name.Host}] = true, true
		}
	}
	return rows
}

func (j *judge) withSites(e catalog.Entry, claims catalog.Claims) *catalog.Entry {
	e.Sites = j.histories.Sites(claims)
	return &e
}

func (j *judge) revoked(host string) bool {
	active, known := j.enrolled[host]
	return known && !active
}

func (j *judge) describe(e *catalog.Entry) api.DatasetReport {
	s := &e.Snapshot
	row := api.DatasetReport{
		Host: s.Host, Dataset: s.Dataset, Snapshot: e.ID, Time: s.Time, Findings: []api.Finding{},
		Files: s.Files, Bytes: s.Bytes, Omitted: s.Omitted, Trashed: e.Expired(), LastBackup: s.Time, Revoked: j.revoked(s.Host),
		LastGood: e.Verdict.LastGood(),
	}
	for _, site := range e.Sites {
		if slices.Contains(j.Away, site) {
			row.Away = append(row.Away, site)
		} else {
			row.Sites = append(row.Sites, site)
		}
	}
	return row
}

func (j *judge) findings(e *catalog.Entry, row *api.DatasetReport) []api.Finding {
	share := j.placed.Of(e.Snapshot.Host)
	keepers := share.Keepers
	stuck := func(site string) bool {
		return !slices.Contains(e.Sites, site) &&
			(slices.Contains(j.Away, site) || slices.Contains(j.Full, site) || j.elapsed-e.Arrived > copyPatience)
	}
	holds := map[api.Finding]bool{
		api.Nowhere:       e.Lost(),
		api.OutOfReach:    !e.Lost() && len(row.Sites) == 0,
		api.Rewritten:     e.Verdict.Rewritten(),
		api.Shrunken:      e.Verdict.Shrunken(),
		api.Suspect:       e.Verdict.Suspect(),
		api.Unjudged:      e.Verdict.Pending() && !e.Lost(),
		api.WrongBitmap:   e.Snapshot.Annotations[record.NoteUnlisted] != "",
		api.Torn:          e.Snapshot.Changed > 0,
		api.Partial:       e.Snapshot.Omitted > 0,
		api.OneSite:       len(row.Sites) == 1 && (len(keepers) > 1 || len(share.Rules) > 0 && !share.Keeps(row.Sites[0])),
		api.MissingCopies: len(row.Sites) > 1 && slices.ContainsFunc(keepers, stuck),
		api.TooFewKeepers: len(share.Rules) > 0 && !share.Enough(),
		api.Misplaced:     slices.ContainsFunc(e.Sites, func(site string) bool { return !share.Allows(site) }),
	}
	return slices.DeleteFunc(api.Findings(), func(f api.Finding) bool { return !holds[f] })
}

func (j *judge) age(e *catalog.Entry) time.Duration {
	if age := j.now.Sub(e.Snapshot.Time); age >= 0 {
		return age
	}
	return j.elapsed - e.Arrived // A wrong clock dated it, and must not excuse the host until that date.
}

// gravestFirst sorts findings, and drops repeats.
func gravestFirst(found []api.Finding) []api.Finding {
	return slices.DeleteFunc(api.Findings(), func(f api.Finding) bool { return !slices.Contains(found, f) })
}

// rank is lower the graver a row's first finding is.
func rank(row *api.DatasetReport) int {
	findings := api.Findings()
	if len(row.Findings) == 0 {
		return len(findings)
	}
	return slices.Index(findings, row.Findings[0])
}

func summarize(rows []api.DatasetReport, now time.Time) *api.HostReport {
	hosts := &api.HostReport{Time: now, Counts: map[api.Finding]int{}, Datasets: rows}
	for _, f := range api.Findings() {
		hosts.Counts[f] = 0
	}
	byHost := map[string][]api.Finding{}
	for _, row := range rows {
		byHost[row.Host] = append(byHost[row.Host], row.Findings...)
	}
	for _, found := range byHost {
		hosts.Hosts++
		hosts.Troubled += min(len(found), 1)
		for _, f := range gravestFirst(found) {
			hosts.Counts[f]++
		}
	}
	slices.SortFunc(rows, func(a, b api.DatasetReport) int {
		return cmp.Or(cmp.Compare(rank(&a), rank(&b)), strings.Compare(a.Host, b.Host), strings.Compare(a.Dataset, b.Dataset))
	})
	hosts.Failures = byCause(rows)
	return hosts
}

// Troubled returns the datasets that have a finding.
func Troubled(hosts *api.HostReport) []api.DatasetReport {
	rows := hosts.Datasets
	if fine := slices.IndexFunc(rows, func(row api.DatasetReport) bool { return len(row.Findings) == 0 }); fine >= 0 {
		return rows[:fine]
	}
	return rows
}

// Gravest returns up to n of the troubled datasets that no absence explains, gravest first, and how many more there are.
// Each finding gets a turn, so that many hosts with one don't hide the few with another.
func Gravest(hosts *api.HostReport, n int) (rows []api.DatasetReport, more int) {
	type candidate struct{ index, turn int }
	troubled, turns := Troubled(hosts), map[api.Finding]int{}
	var candidates []candidate
	for i, row := range troubled {
		if row.ByAbsence {
			continue
		}
		more++
		if f := row.Findings[0]; turns[f] < n {
			candidates = append(candidates, candidate{i, turns[f]})
			turns[f]++
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.turn, b.turn) })
	candidates = candidates[:min(n, len(candidates))]
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.index, b.index) })
	for _, c := range candidates {
		rows = append(rows, troubled[c.index])
	}
	return rows, more - len(rows)
}
