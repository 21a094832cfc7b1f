package rpc

// EndRun tells a site that the run of a command, which the caller's Purpose names,
// has its answers. No copy of its calls that some node still holds takes effect afterwards.
// It serves only where the site or the caller is of release 0.5, since a Change needs no such word.
var EndRun = Method[Empty, Empty]{
	Path: "/v1/end-run", Allow: Operators | Hosts | Tokens, MaxBytes: 64,
	Effect: Adds, ServedBy: OldMachines, Audit: NoEntry, Scoped: true, AdmitsAlone: true,
}
