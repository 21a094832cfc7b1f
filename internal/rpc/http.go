package rpc

import (
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/trust"
)

// HTTP carries pages, and the requests of a Guest. The calls of the protocol's first version came that way too, and are told to upgrade.
const (
	// The media type of such a call carries the protocol's version.
	mediaPrefix = "application/vnd.meshvault."
	// Its error travels as the body, in plain text, with the code in this header.
	codeHeader = "Meshvault-Error"

	// maxPageBytes bounds the body of a request for a page.
	maxPageBytes = 64 << 10
)

func (m *Mux) serveHTTP(w http.ResponseWriter, r *http.Request) {
	if m.isForGuest(r) {
		m.Guest.ServeHTTP(w, r)
		return
	}
	caller := Caller(r.Context())
	version, isCall := callVersion(r)
	if !isCall {
		m.servePage(w, r, caller)
		return
	}
	err := m.refuseVersion(caller, version)
	w.Header().Set(codeHeader, string(wireCode(err)))
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.WriteHeader(http.StatusBadRequest)
	_, _ = io.WriteString(w, err.Error()) //nolint:gosec // It is labelled as plain text.
}

func callVersion(r *http.Request) (version string, isCall bool) {
	version, isCall = strings.CutPrefix(r.Header.Get("Content-Type"), mediaPrefix)
	return version, isCall && r.Method == http.MethodPost
}

func (m *Mux) servePage(w http.ResponseWriter, r *http.Request, caller trust.Identity) {
	if m.Vet(caller) != nil {
		caller = trust.Identity{}
	}
	if r.ContentLength != 0 {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(stallTimeout)) // Reading reports a closed connection.
	}
	r.Body = http.MaxBytesReader(w, r.Body, maxPageBytes)
	m.pages.ServeHTTP(w, r.WithContext(WithCaller(r.Context(), caller.At(m.site))))
}
