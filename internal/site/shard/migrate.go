package shard

import (
	"errors"
	"slices"

	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

// The first release left no list of its disks, and its files name neither their node nor their lineage.
// So a node must find out where they are, and whether they are its site's.

// awaitLegacy is for the first start on that release's data folder. Its shards were in the default
// folder, and may have become any disk since. Until they are seen, no disk can be taken for new.
func (reg *Registry) awaitLegacy(disks map[string]*disk) {
	if hasLegacy(disks[reg.defaultDisk()].fs, reg.defaultDisk()) {
		return
	}
	found := slices.ContainsFunc(reg.cfg.Disks, func(path string) bool {
		d := disks[path]
		_, unlabelled := d.fs.Stat(d.label()) // With a label, this is no first start.
		return unlabelled == nil || hasLegacy(d.fs, path)
	})
	reg.known[reg.defaultDisk()] = registered{Data: reg.cfg.Dir, Legacy: !found, Awaited: !found}
	if !found {
		for _, path := range reg.cfg.Disks {
			reg.known[path] = registered{Data: reg.cfg.Dir, Mount: path, Awaited: true}
		}
	}
}

// noteLegacy brings up to date which disks have such files. Once one has turned up,
// the others that were awaited are new after all. The caller holds reg.looking.
func (reg *Registry) noteLegacy() (err error) {
	found := len(reg.disks.withLegacy()) > 0
	for _, d := range reg.disks.all() {
		was := reg.known[d.path]
		if was.Awaited && found && !d.present() && slices.Contains(reg.given, d.path) && d.condition.Load().state != Foreign {
			if failure := vfsutil.MakeDir(d.fs, d.label()); failure != nil {
				d.refusal.Store(&failure)
			}
			err = errors.Join(err, reg.look(d, true))
			was = reg.known[d.path]
		}
		if d.present() || was.Awaited && found {
			was.Legacy, was.Awaited = d.legacy.exist.Load(), false
			was.Unclaimed = was.Legacy && d.legacy.unclaimed.Load()
			reg.known[d.path] = was
		}
	}
	return err
}

// Recognize says that the site names some shards. If any is in a file of the first release, all such files
// on its disk are the site's. A node that began with an empty data folder moves and deletes none before.
func (s *Store) Recognize(names []Name) {
	for _, d := range s.disks.withLegacy() {
		if d.legacy.unclaimed.Load() && slices.ContainsFunc(names, func(n Name) bool { return s.legacy.hasFileOn(d, n) }) {
			d.legacy.unclaimed.Store(false)
		}
	}
}
