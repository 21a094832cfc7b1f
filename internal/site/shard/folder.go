package shard

// Folder is the room on the file system of a node's data folder, which has its log and its index.
// It is zero if the node keeps its shards on that file system too, since their reserve then leaves room for the rest.
type Folder struct {
	// Free includes what the flash tier holds, which gives way.
	Size, Free int64
}

// Low reports whether the data folder is running out of room.
func (f Folder) Low() bool { return f.Free < f.Size/5 }

// Full reports whether the node takes no new data. That would grow its index, and what is left is for
// its log, to which restores and deletions write. The site's nodes have as much index, so they fill together.
func (f Folder) Full() bool {
	const least, most = 64 << 20, 16 << 30
	return f.Free < min(max(f.Size/50, min(least, f.Size/10)), most)
}

func (t *flashTier) folder() Folder {
	if !t.apart.Load() {
		return Folder{}
	}
	usage, err := t.fs.GetDiskUsage(t.cfg.Dir)
	if err != nil {
		return Folder{}
	}
	return Folder{Size: int64(usage.TotalBytes), Free: min(int64(usage.AvailBytes)+t.volumes.flashUsed.Load(), int64(usage.TotalBytes))}
}
