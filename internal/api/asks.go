package api

// AsksAboutNames implements redact.Asker.
func (r *LatestRequest) AsksAboutNames() bool {
	return r != nil && len(r.Holding)+len(r.Sharing)+len(r.Paths) > 0
}

// AsksAboutNames implements redact.Asker.
func (r *SnapshotsRequest) AsksAboutNames() bool {
	return len(r.Paths) > 0 || r.OthersAmong.AsksAboutNames()
}

// AsksAboutNames implements redact.Asker.
func (r *JobsRequest) AsksAboutNames() bool { return r.Among.AsksAboutNames() }
