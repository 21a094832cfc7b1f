package backup

import "github.com/meshvault/meshvault/internal/format/record"

// JobOf returns the Job of a snapshot of the sources, or zero if they can't make one.
func JobOf(sources []Source) record.Job {
	b, err := Prepare(Options{Sources: sources})
	if err != nil {
		return record.Job{}
	}
	return b.job()
}

func (b *Backup) job() record.Job {
	if b.Central {
		return record.CentralJob(b.Dataset)
	}
	return record.JobOf(b.sources.paths)
}

// cacheKey names the job's state in the cache. A central job has one whatever its paths, so that it builds on its last snapshot.
func (b *Backup) cacheKey() []string {
	if b.Central {
		return nil
	}
	return b.sources.paths
}
