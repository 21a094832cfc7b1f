package rpc

import "net/http"

// refuseFirstRelease answers a call of release 0.1, which came over HTTP, and reports whether r is one.
// Only this answer makes that release go to another node or site, where it would otherwise fail the backup or restore.
func (m *Mux) refuseFirstRelease(w http.ResponseWriter, r *http.Request) bool {
	if r.Method != http.MethodPost || r.Header.Get("Content-Type") != "application/vnd.meshvault.1" || Caller(r.Context()).Role == "" {
		return false
	}
	w.Header().Set("Meshvault-Error", string(Unavailable))
	http.Error(w, "node "+m.addr+" speaks a later version of the meshvault protocol; "+ErrVersion.Error(), http.StatusBadRequest)
	return true
}
