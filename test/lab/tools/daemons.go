package tools

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// daemons is an rsync daemon at every site, which all the peers use to cross the
// WAN. It is quicker than rsync over SSH: there is no handshake and no cipher.
type daemons struct {
	dir       string
	places    []proc.Place
	addresses []string
	processes []*proc.Process

	// ctx lasts until Close, for transfers that outlive the backup that began them.
	ctx       context.Context
	stop      context.CancelFunc
	transfers sync.WaitGroup

	mu      sync.Mutex
	clients proc.Usage
}

const daemonConfig = `use chroot = no
munge symlinks = no
reverse lookup = no
listen backlog = 1024
log file = /dev/null
timeout = 600
%s
[store]
path = %s
read only = no
`

func startDaemons(ctx context.Context, cfg mesh.Config) (*daemons, error) {
	d := &daemons{dir: cfg.Dir, places: proc.Places(cfg.Network, cfg.Sites)}
	d.ctx, d.stop = context.WithCancel(ctx)
	for site := range d.places {
		if err := d.start(site, cfg.Network != nil); err != nil {
			d.Close()
			return nil, fmt.Errorf("start an rsync daemon: %w", err)
		}
	}
	return d, nil
}

func (d *daemons) start(site int, privileged bool) error {
	place := d.places[site]
	addresses, err := place.FreeAddresses(1)
	if err != nil {
		return err
	}
	ip, port, _ := net.SplitHostPort(addresses[0])
	var user string
	if os.Geteuid() == 0 {
		user = "uid = 0\ngid = 0" // or it would become nobody, who can't enter the work folder
	}
	config := filepath.Join(d.dir, fmt.Sprintf("rsyncd-%d.conf", site))
	if err := os.MkdirAll(d.store(site), 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(config, fmt.Appendf(nil, daemonConfig, user, d.store(site)), 0o600); err != nil {
		return err
	}
	cmd := exec.Command("rsync", "--daemon", "--no-detach", "--config", config, "--address", ip, "--port", port)
	if privileged {
		cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID} // its children then die with it
	}
	process, err := place.Start(cmd)
	if err != nil {
		return err
	}
	d.addresses = append(d.addresses, addresses[0])
	d.processes = append(d.processes, process)
	return place.Do(func() error {
		for {
			conn, err := net.Dial("tcp", addresses[0])
			if err == nil {
				return conn.Close()
			}
			if !process.Running() || d.ctx.Err() != nil {
				return err
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
}

func (d *daemons) StoreDir() string { return filepath.Join(d.dir, "data") }

func (d *daemons) Held(context.Context) (sum int64, err error) {
	files, err := listFiles(d.StoreDir(), ".")
	for _, f := range files {
		sum += f.size
	}
	return sum / int64(len(d.places)), err
}

func (d *daemons) store(site int) string { return filepath.Join(d.StoreDir(), mesh.SiteName(site)) }

func (d *daemons) url(site int) string { return "rsync://" + d.addresses[site] + "/store/" }

// transfer runs an rsync client at a site.
func (d *daemons) transfer(site int, cmd *exec.Cmd) error {
	r, err := d.places[site].Succeed(d.ctx, cmd)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.clients = d.clients.Add(r.Usage)
	return err
}

func (d *daemons) Usage() (servers proc.Usage, watching time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	servers = d.clients
	for _, p := range d.processes {
		servers = servers.Add(p.Usage())
	}
	servers.PeakMemory = 0 // the work is done by children, whose peak is unknown
	return servers, 0
}

func (d *daemons) Close() {
	d.stop()
	d.transfers.Wait()
	for _, p := range d.processes {
		p.Kill()
	}
}
