// Package localmesh runs a whole mesh on loopback, one process for each node.
package localmesh

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/kit"
)

// maxProcesses keeps a slip of the finger from exhausting the machine.
const maxProcesses = 256

// Prepare opens the mesh in dir, or founds one there on ports that are free.
func Prepare(ctx context.Context, dir string, sites, nodes int) (*kit.Kit, error) {
	if dir == "" {
		return nil, errors.New("the mesh's folder has no name")
	}
	if k, err := kit.Open(dir); !errors.Is(err, fs.ErrNotExist) {
		return k, err
	}
	if sites < 1 || sites > config.MaxSites || nodes < 3 || nodes > maxProcesses/sites {
		return nil, fmt.Errorf("a local mesh has 1 to %d sites of at least 3 nodes, and at most %d nodes in all", config.MaxSites, maxProcesses)
	}
	addrs := make([]string, sites*nodes)
	for i := range addrs {
		addrs[i] = "127.0.0.1:0"
	}
	if err := claim(ctx, addrs); err != nil {
		return nil, err
	}
	var mesh config.Mesh
	for i := range sites {
		mesh.Sites = append(mesh.Sites, config.MeshSite{Name: siteName(i), Nodes: addrs[i*nodes : (i+1)*nodes]})
	}
	return kit.Create(dir, &mesh)
}

func siteName(i int) string {
	ports := []string{"hamburg", "santos", "singapore", "halifax", "durban", "busan", "oslo", "auckland"}
	if i < len(ports) {
		return ports[i]
	}
	return fmt.Sprintf("site%d", i+1)
}

// claim checks that all the addresses are free at once, and fills in the ports
// that are zero.
func claim(ctx context.Context, addrs []string) error {
	if len(addrs) == 0 {
		return nil
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", addrs[0])
	if err != nil {
		return err
	}
	defer listener.Close()
	addrs[0] = listener.Addr().String()
	return claim(ctx, addrs[1:])
}
