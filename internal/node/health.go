package node

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// healthTimeout is how long the site may take to vouch for this node.
const healthTimeout = 2 * time.Second

// serveHealth tells a monitor or a rolling restart whether this node could take
// a backup now. It needs no credential, and so says nothing more.
func (n *node) serveHealth(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), healthTimeout)
	defer cancel()
	w.Header().Set("Cache-Control", "no-store")
	if r.URL.Query().Has("balancer") {
		n.answerBalancer(w)
	} else if !n.group.KeepsUp() {
		http.Error(w, "catching up with its site", http.StatusServiceUnavailable)
	} else if _, err := n.group.Barrier(ctx); err != nil {
		http.Error(w, "out of touch with a majority of its site", http.StatusServiceUnavailable)
	} else {
		fmt.Fprintln(w, "ok")
	}
}

// answerBalancer says whether to send S3 clients here. That stays true in an election, and at a node that lags and so relays.
func (n *node) answerBalancer(w http.ResponseWriter) {
	n.balancerChecked.Store(new(time.Now()))
	switch {
	case n.mux.Stopping(): // To HAProxy, 404 means "no new clients, but keep the present ones".
		http.Error(w, "stopping", http.StatusNotFound)
	case !n.group.Inviting():
		http.Error(w, "out of touch with its site", http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(w, "ok")
	}
}
