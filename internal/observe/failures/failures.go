// Package failures keeps the failed backups that hosts report, as settings that reach every site.
//
//   - A failure stands until its job has a later snapshot. So a commit does no work for it.
//   - Each site ends it for good as it releases or frees that snapshot, so it does not come back, even if its own site is gone.
//   - A host has a fixed number of keys at each site, and a number of changes to them for each hour.
//   - Only the site that took a report changes its key, so sites that are apart overwrite nothing of each other's.
//     Another site ends it with a tombstone: the hash of its value, under a key of that site's own.
package failures

import (
	"bytes"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/redact"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

const (
	topic = "report/1/failed" // host/site/slot -> Record, and host/site/slot/other site -> tombstone
	// spentPrefix and a host's name are the key of what it has spent.
	spentPrefix = "u2"

	slots, reportsPerHour = 64, 128
)

// Record is a failure as the catalog has it.
type Record struct {
	api.Failure
	// Dataset is empty if the host could not read its jobs. A snapshot of any dataset can then end the failure.
	Dataset string `json:"dataset"`
	// After is the Order of the dataset's newest snapshot that the site knew.
	After uint64 `json:"after"`
	// Only a snapshot of Job ends the failure before Until. Later any does, since the job may have other paths by now.
	// Recipe or Config stands in for a Job that the host could not tell.
	Job    record.Job `json:"job"`
	Recipe uint64     `json:"recipe,omitempty"`
	Until  time.Time  `json:"until"`
	Config string     `json:"config,omitzero" cbor:"config,omitzero" format:"5"`
	// Unsynced says that the site may have been rolled back, and so may not have known all of its own snapshots.
	Unsynced bool `json:"unsynced,omitzero" cbor:"unsynced,omitzero" format:"5"`
	// Sealed takes the place of the Message in the catalog.
	Sealed redact.Sealed `json:"-" cbor:"sealed,omitzero" format:"7"`
	// Told is the Key of its report.
	Told record.Key `json:"-" cbor:"told,omitzero" format:"7"`

	key string
	sum chunk.Name
}

// Success is what a failure is compared with, of a snapshot.
type Success struct {
	Order  uint64
	Site   string
	Time   time.Time
	Job    record.Job
	Recipe uint64
	Config string
}

// SuccessOf describes a snapshot.
func SuccessOf(s *record.Snapshot) Success {
	return Success{s.Order, s.Origin, s.Time, s.Job(), s.Recipe, s.Annotations[record.NoteConfig]}
}

// Stands reports whether none of the snapshots ends the failure. They must include the newest of each recent job.
func (f Record) Stands(snapshots iter.Seq[Success]) bool {
	for s := range snapshots {
		// Only the clocks can place a snapshot that the failure's site had yet to hear of.
		later := s.Order > f.After && (s.Site == f.Site && !f.Unsynced || !s.Time.Before(f.Time))
		sameJob := s.Job == f.Job || f.Recipe != 0 && s.Recipe == f.Recipe || f.Config != "" && s.Config == f.Config
		if later && (sameJob || s.Time.After(f.Until)) {
			return false
		}
	}
	return true
}

var changes = settings.Changes(hostOf, topic)

func hostOf(key string) (string, bool) {
	host, _, ok := strings.Cut(key, "/")
	return host, ok
}

// Records is the source of a table that holds each host's failures, oldest first. Not all of them stand.
func (b Book) Records(r kv.Reader) follow.Source[string, []Record] {
	return follow.Source[string, []Record]{
		Topic: changes, All: settings.Subjects(r, topic, hostOf),
		Read: func(host string) ([]Record, bool) {
			all := b.opened(r, host)
			return all, len(all) > 0
		},
	}
}

// opened returns a host's failures with their messages.
func (b Book) opened(r kv.Reader, host string) []Record {
	all := under(r, host+"/")
	for i := range all {
		all[i].Message = b.Catalog.Names.Open(all[i].Sealed, all[i].Message)
	}
	return all
}

// under returns the failures that have no tombstone.
func under(r kv.Reader, prefix string) (all []Record) {
	tombstones := map[string]bool{}
	for setting := range settings.Under(r, topic, prefix, "") {
		if strings.Count(setting.Key, "/") > 2 {
			tombstones[string(setting.Value)] = true
		} else if f := (Record{key: setting.Key, sum: chunk.Sum(setting.Value)}); kv.Unmarshal(setting.Value, &f) == nil {
			f.Cause = known(f.Cause) // A later release may have more.
			all = append(all, f)
		}
	}
	all = slices.DeleteFunc(all, func(f Record) bool { return tombstones[string(f.sum[:])] })
	slices.SortStableFunc(all, func(a, b Record) int { return a.Time.Compare(b.Time) })
	return all
}

func known(cause api.Cause) api.Cause {
	if slices.Contains(api.Causes(), cause) {
		return cause
	}
	return api.CauseOther
}

// Book changes one site's failures.
type Book struct{ Catalog *catalog.Catalog }

// Report is a host's report, with the time at which a node took it.
type Report struct {
	api.FailureRequest
	Time time.Time
	// LateAfter is how long the dataset's jobs may go without a backup.
	LateAfter time.Duration
	// Sealed takes the place of the Message.
	Sealed redact.Sealed `cbor:",omitzero" format:"7"`
}

// spent counts a host's reports in one hour of the site's running time.
type spent struct{ Hour, Reports int64 }

func keyPrefix(host, site string) string { return host + "/" + site + "/" }

func (b Book) spent(r kv.Reader, host string) spent {
	hour := int64(b.Catalog.Trash.Elapsed(r) / time.Hour)
	if s, _ := kv.Load[spent](r, []byte(spentPrefix+host)); s.Hour == hour {
		return s
	}
	return spent{Hour: hour}
}

// datasets yields a dataset, or all of the host's if dataset is empty.
func (b Book) datasets(r kv.Reader, host, dataset string) iter.Seq[string] {
	if dataset != "" {
		return slices.Values([]string{dataset})
	}
	return func(yield func(string) bool) {
		for name := range b.Catalog.Snapshots.Datasets(r, catalog.DatasetName{Host: host}) {
			if name.Host != host || !name.OfBucket() && !yield(name.Dataset) {
				return
			}
		}
	}
}

func (b Book) lastOrder(r kv.Reader, host, dataset string) (last uint64) {
	for dataset := range b.datasets(r, host, dataset) {
		for e := range b.Catalog.Snapshots.Dataset(r, host, dataset) {
			last = max(last, e.Snapshot.Order)
			break
		}
	}
	return last
}

// stands reads only the snapshots since the failure.
func (b Book) stands(r kv.Reader, host string, f Record) bool {
	return f.Stands(func(yield func(Success) bool) {
		for dataset := range b.datasets(r, host, f.Dataset) {
			for e := range b.Catalog.Snapshots.Dataset(r, host, dataset) {
				if e.Snapshot.Order <= f.After {
					break
				}
				if !yield(SuccessOf(&e.Snapshot)) {
					return
				}
			}
		}
	})
}

// Standing returns a dataset's failures that stand, the oldest first.
func (b Book) Standing(r kv.Reader, name catalog.DatasetName) (standing []api.Failure) {
	for _, f := range b.opened(r, name.Host) {
		if f.Dataset == name.Dataset && b.stands(r, name.Host, f) {
			standing = append(standing, f.Failure)
		}
	}
	return standing
}

// keyFor returns the key that a report should get, or "" if it only repeats one of the last hour.
func (b Book) keyFor(r kv.Reader, report *Report) (key string, err error) {
	own := under(r, keyPrefix(report.Host, b.Catalog.Site))
	sameJob := func(f Record) bool {
		if report.Config != "" {
			return f.Config == report.Config
		}
		return f.Dataset == report.Dataset && f.Job == report.Job && f.Recipe == report.Recipe
	}
	if i := slices.IndexFunc(own, sameJob); i >= 0 {
		f := own[i]
		same := f.Cause == report.Cause && f.Message == report.Message && bytes.Equal(f.Sealed, report.Sealed)
		if same && report.Time.Sub(f.Time).Abs() < time.Hour && b.stands(r, report.Host, f) {
			return "", nil
		}
		key = f.key
	}
	if b.spent(r, report.Host).Reports >= reportsPerHour {
		return "", rpc.Errorf(rpc.Invalid, "host %s has reported %d failures within an hour, which is the limit", report.Host, reportsPerHour)
	}
	for slot := 0; slot < slots && key == ""; slot++ {
		if free := keyPrefix(report.Host, b.Catalog.Site) + strconv.Itoa(slot); !slices.ContainsFunc(own, func(f Record) bool { return f.key == free }) {
			key = free
		}
	}
	if key == "" {
		key = own[0].key
	}
	return key, nil
}

// Add records a failure.
func (b Book) Add(tx kv.Tx, report *Report) error {
	key, err := b.keyFor(tx, report)
	if key == "" {
		return err
	}
	s := b.spent(tx, report.Host)
	s.Reports++
	kv.Store(tx, []byte(spentPrefix+report.Host), &s)
	f := Record{
		Failure: api.Failure{Cause: report.Cause, Message: report.Message, Site: b.Catalog.Site, Time: report.Time},
		Dataset: report.Dataset, After: b.lastOrder(tx, report.Host, report.Dataset), Sealed: report.Sealed, Told: report.Key,
	}
	if report.Dataset != "" {
		f.Job, f.Recipe, f.Until = report.Job, report.Recipe, report.Time.Add(report.LateAfter)
	} else if report.Config != "" {
		f.Config, f.Until = report.Config, report.Time.Add(report.LateAfter)
	}
	f.Unsynced = formats.BetweenSites(tx) >= 5 && !ledger.Synced(tx)
	return settings.Set(b.Catalog.Log, tx, topic, key, kv.Encode(&f))
}

// Tidy removes the failures of some hosts that no longer stand, which frees their keys.
func (b Book) Tidy(tx kv.Tx, hosts *[]string) error {
	for _, host := range *hosts {
		keepOnly(b.Catalog.Log, tx, host, func(f Record) bool { return b.stands(tx, host, f) })
	}
	return nil
}

// RemoveEndedBy removes the failures that a snapshot ends. It is a catalog.OnLetGo.
func RemoveEndedBy(log *catalog.Log, tx kv.Tx, s *record.Snapshot) {
	if s.OfBucket() {
		return
	}
	keepOnly(log, tx, s.Host, func(f Record) bool {
		return f.Dataset != "" && f.Dataset != s.Dataset || f.Stands(slices.Values([]Success{SuccessOf(s)}))
	})
}

func keepOnly(log *catalog.Log, tx kv.Tx, host string, keep func(Record) bool) {
	for _, f := range under(tx, host+"/") {
		switch { // Set refuses no key that is as short as these.
		case keep(f):
		case strings.HasPrefix(f.key, keyPrefix(host, log.Site)):
			_ = settings.Set(log, tx, topic, f.key, nil)
		default:
			_ = settings.Set(log, tx, topic, f.key+"/"+log.Site, f.sum[:])
		}
	}
}
