package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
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

// connect is as for a monitor, but for every version: libvirt tells that of the installed QEMU, and an older one may be running.
func (b *domainBackup) connect(ctx context.Context, export string, contexts []string) (*nbd.Client, error) {
	conn, err := (&net.Dialer{}).DialContext(ctx, "unix", b.socket())
	if err == nil && b.state.Threads > 0 {
		conn, err = b.share(conn.(*net.UnixConn), ours+export)
	}
	if err != nil {
		return nil, err
	}
	return nbd.Open(ctx, conn, export, contexts...)
}

// share gives QEMU a copy of a socket, in place of the last by that name. It closes the socket, and returns another copy.
func (v virsh) share(conn *net.UnixConn, name string) (net.Conn, error) {
	defer conn.Close()
	file, err := conn.File()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	getfd := fmt.Sprintf(`{"execute": "getfd", "arguments": {"fdname": %q}}`, name)
	_, err = runVirsh(nil, []*os.File{file}, "qemu-monitor-command", "--domain", v.domain, "--pass-fds", "3", "--return-value", getfd)
	if err != nil {
		return nil, fmt.Errorf("a backup could crash QEMU, since it has I/O threads and takes no socket from libvirt: %w", err)
	}
	return net.FileConn(file)
}

// checkThreads sets fragile, and refuses a QEMU that is so but can take no socket, as qemu-storage-daemon can't.
func (s *session) checkThreads() error {
	type item struct{ Name, Type string }
	var version struct{ QEMU struct{ Major int } }
	var objects, commands []item
	err := cmp.Or(s.call("query-version", nil, &version), s.call("qom-list", object{"path": "/objects"}, &objects))
	if isRefusal(err) { // It has no objects.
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
