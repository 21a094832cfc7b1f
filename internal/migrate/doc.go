// Package migrate opens what releases before 0.4 stored. Later releases only add, and need no such steps: see docs/dev/compatibility.md.
//
// A Raft log counts as stored data. A crash undoes the applying of its last entries, and each must then have the effect
// that it had at the other nodes. Commands has those that nothing proposes any more. DataFolder brings a folder up to date.
//
// A step stays outside only if it needs a package's private types, or if a package below this one needs the step.
// It is then in a file whose name starts with "migrate":
//
//	format/record              Snapshots of versions 1 to 3 are read. They are signed, and so can't be converted
//	mesh/retention             What their marks kept stays
//	site/shard                 The first release's disks are found, and its files move into volumes
//	snapshots/catalog          The switches by which Commands asks for old effects
//	snapshots/catalog/rebuild  Two old commands of a site's first start
//	snapshots/collect          An old command that recorded interruptions
//	snapshots/verify           An old command that hid damaged snapshots
//	admin/access               Old revocations are made again in full
package migrate
