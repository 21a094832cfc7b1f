package backup

import "time"

// OpenFilesAt makes b take that for the time at which it opens each file.
func (b *Backup) OpenFilesAt(t time.Time) { b.now = func() time.Time { return t } }
