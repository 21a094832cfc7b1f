package testrestore

import (
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

var recordChanges = settings.Changes(datasetOf, recordTopic)

// datasetOf reverses recordKey.
func datasetOf(key string) (catalog.DatasetName, bool) {
	host, dataset, ok := strings.Cut(key, "/")
	return catalog.DatasetName{Host: host, Dataset: dataset}, ok
}

// Records is the source of a table that holds each dataset's Record.
func Records(r kv.Reader) follow.Source[catalog.DatasetName, api.TestRecord] {
	return follow.Source[catalog.DatasetName, api.TestRecord]{
		Topic: recordChanges, All: settings.Subjects(r, recordTopic, datasetOf),
		Read: func(name catalog.DatasetName) (api.TestRecord, bool) { return Record(r, name), true },
	}
}
