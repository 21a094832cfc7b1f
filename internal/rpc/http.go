package rpc

import (
	"net/http"
	"time"

	"github.com/meshvault/meshvault/internal/trust"
)

// maxPageBytes bounds the body of a request for a page.
const maxPageBytes = 64 << 10

// serveHTTP serves pages, and the requests of a Door.
func (m *Mux) serveHTTP(w http.ResponseWriter, r *http.Request) {
	if m.Stopping() {
		w.Header().Set("Connection", "close")
	}
	if m.isForDoor(r) {
		m.Door.ServeHTTP(w, r)
	} else {
		m.servePage(w, r, Caller(r.Context()))
	}
}

func (m *Mux) servePage(w http.ResponseWriter, r *http.Request, caller trust.Identity) {
	if m.isAstray(r) {
		m.NoSuchPage.ServeHTTP(w, r)
		return
	}
	if m.Vet(caller) != nil {
		caller = trust.Identity{}
	}
	if r.ContentLength != 0 {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(stallTimeout)) // Reading reports a closed connection.
	}
	r.Body = http.MaxBytesReader(w, r.Body, maxPageBytes)
	m.pages.ServeHTTP(w, r.WithContext(WithCaller(r.Context(), caller.At(m.site))))
}
