package qemu

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"

	"github.com/meshvault/meshvault/internal/nbd"
)

// connect opens an export so that only QEMU can end the connection.
//
// Some QEMUs before version 9 abort, guest and all, when a client leaves an export that has an I/O thread.
// So QEMU first gets a copy of the client's end, which stays open however this process ends.
func (s *session) connect(ctx context.Context, server, export string, contexts []string) (*nbd.Client, error) {
	conn, err := (&net.Dialer{}).DialContext(ctx, "unix", server)
	if err != nil {
		return nil, err
	}
	if s.fragile {
		err = share(conn, s.conn, func(w io.Writer) error { return s.callThrough(w, patience, "getfd", object{"fdname": export}, nil) })
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return nbd.Open(ctx, conn, export, contexts...)
}

// checkThreads sets fragile, and refuses a QEMU that is so but can take no socket, as qemu-storage-daemon can't.
func (s *session) checkThreads() error {
	type item struct{ Name, Type string }
	var version struct{ QEMU struct{ Major int } }
	var objects, commands []item
	err := cmp.Or(s.call("query-version", nil, &version), s.call("qom-list", object{"path": "/objects"}, &objects))
	if errors.As(err, new(*refusedError)) { // It has no objects.
		return nil
	}
	s.fragile = version.QEMU.Major < 9 && slices.ContainsFunc(objects, func(o item) bool { return o.Type == "child<iothread>" })
	if err != nil || !s.fragile {
		return err
	}
	if err := s.call("query-commands", nil, &commands); err != nil || slices.Contains(commands, item{Name: "getfd"}) {
		return err
	}
	return errors.New("a backup could crash this QEMU, since it has I/O threads; upgrade it to version 9")
}
