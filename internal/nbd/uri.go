package nbd

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"strings"
)

// address is where an export is.
type address struct{ network, place, export string }

// SocketURI returns the URI of an export on a Unix socket.
func SocketURI(socket, export string) string {
	escape := func(s string) string { return strings.ReplaceAll(url.QueryEscape(s), "+", "%20") }
	return "nbd+unix:///" + escape(export) + "?socket=" + strings.ReplaceAll(escape(socket), "%2F", "/")
}

func parseURI(uri string) (address, error) {
	if u, err := url.Parse(uri); err == nil {
		export := strings.TrimPrefix(u.Path, "/")
		query, _ := url.ParseQuery(strings.ReplaceAll(u.RawQuery, "+", "%2B")) // Only forms spell a space so.
		switch {
		case u.Scheme == "nbd+unix" && u.Host == "" && query.Get("socket") != "":
			return address{"unix", query.Get("socket"), export}, nil
		case u.Scheme == "nbd" && u.Hostname() != "":
			return address{"tcp", net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "10809")), export}, nil
		}
	}
	return address{}, fmt.Errorf("%q is neither nbd+unix:///EXPORT?socket=FILE nor nbd://HOST:PORT/EXPORT", uri)
}
