package qemu

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"

	"github.com/meshvault/meshvault/internal/nbd"
)

// connect opens an export so that only QEMU can end the connection.
//
// Some QEMUs before version 9 abort, guest and all, when a client leaves an export that has an I/O thread.
// So QEMU first gets a copy of the client's end, which stays open however this process ends.
func (q *qmp) connect(ctx context.Context, server, export string, contexts []string) (*nbd.Client, error) {
	conn, err := (&net.Dialer{}).DialContext(ctx, "unix", server)
	if err != nil {
		return nil, err
	}
	err = share(conn, q.conn, func(w io.Writer) error { return q.callThrough(w, patience, "getfd", object{"fdname": export}, nil) })
	if err != nil { // qemu-storage-daemon has no such command.
		err = q.survivesLeaving()
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return nbd.Open(ctx, conn, export, contexts...)
}

func (q *qmp) survivesLeaving() error {
	var version struct{ QEMU struct{ Major int } }
	var threads []struct{}
	err := cmp.Or(q.call("query-version", nil, &version), q.call("query-iothreads", nil, &threads))
	if err == nil && version.QEMU.Major < 9 && len(threads) > 0 {
		return errors.New("a backup could crash this QEMU, since it has I/O threads; upgrade it to version 9")
	}
	return err
}
