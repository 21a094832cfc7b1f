// Package consensus keeps a site's metadata in one Raft group. Every node is a
// member and holds the whole state on disk. Three, five or seven of them vote.
//
// # Runs
//
// Raft assumes that a restarted node remembers everything it ever synced. A node
// brought back on an old copy of its disk does not, and cannot tell. So to Raft
// no node ever restarts. Each run of a node has a fresh, random Raft ID, and joins
// as a learner, with whatever log its disk holds, through an entry that the others
// commit without it. Its earlier run is to Raft a voter that died. Hence a run
// cannot vote twice, the leader has no stale idea of its log, and no term or vote
// is ever written to disk.
//
// # Epochs
//
// Once a majority of the voting runs has ended, as after a power cut, the group is
// dead for good. The nodes then compare logs, and the one with the best log founds
// a new group on top of it: an epoch. Any one disk may be an old copy, so that needs
// two voters out of every majority: all of three, four of five, or five of seven.
// One is enough if it is known where its run's log ended: see ending.
//
// The epoch is the high part of Raft's term, and is partly random. So an index and
// a term name one entry even across histories that have forked, as when a whole
// site comes back from old disks.
//
//	 63            42 41          22 21             0
//	+----------------+--------------+----------------+
//	|   generation   |    random    |    election    |
//	+----------------+--------------+----------------+
//	 <----------- epoch ----------->
package consensus
