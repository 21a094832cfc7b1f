package localmesh

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/kit"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// stopTimeout is how long a node may take to stop before it is killed.
	stopTimeout   = 8 * time.Second
	healthTimeout = 20 * time.Second
)

// Events tell the caller of Run what happens.
type Events struct {
	// Ready is called once, when every node serves.
	Ready func() error
	// Died is called for each node that ends after that. It is not restarted.
	Died func(error)
}

// Run starts program's serve command for each node of the kit, and stops them
// all when ctx ends. It fails if a node ends before the mesh is ready, or once
// all have ended.
func Run(ctx context.Context, program string, k *kit.Kit, events Events) error {
	var members []config.Member
	var addrs []string
	for _, site := range k.Mesh.Sites {
		members = append(members, site.Members()...)
		addrs = append(addrs, site.Nodes...)
	}
	if err := claim(ctx, addrs); err != nil {
		return fmt.Errorf("%w; this mesh may be running in another terminal", err)
	}
	profile, err := config.LoadProfile(k.AdminProfile())
	if err != nil {
		return err
	}

	var running sync.WaitGroup
	defer running.Wait()
	nodesCtx, stopNodes := context.WithCancel(ctx)
	defer stopNodes()
	ended := make(chan error, len(members))
	for _, member := range members {
		running.Go(func() { ended <- runNode(nodesCtx, program, k, member.Name) })
	}
	ready := make(chan struct{}, 1)
	running.Go(func() {
		if awaitReady(nodesCtx, profile, addrs) {
			ready <- struct{}{}
		}
	})

	for left := len(members); left > 0; {
		select {
		case <-ctx.Done():
			return nil
		case <-ready:
			ready = nil
			if err := events.Ready(); err != nil {
				return err
			}
		case err := <-ended:
			if ctx.Err() != nil {
				return nil
			}
			if ready != nil {
				return err
			}
			events.Died(err)
			left--
		}
	}
	return errors.New("every node has ended")
}

// runNode runs one node, and says why it ended.
func runNode(ctx context.Context, program string, k *kit.Kit, name string) error {
	logPath, pidPath := filepath.Join(k.Dir, "logs", name+".log"), filepath.Join(k.Dir, "pids", name+".pid")
	if err := errors.Join(os.MkdirAll(filepath.Dir(logPath), 0o700), os.MkdirAll(filepath.Dir(pidPath), 0o700)); err != nil {
		return err
	}
	log, err := os.OpenFile(logPath, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()

	cmd := exec.CommandContext(ctx, program, "serve", "--config", k.NodeConfig(name), "--data", filepath.Join(k.Dir, "data", name))
	cmd.Stdout, cmd.Stderr = log, log
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = stopTimeout
	defer tieToParent(cmd)()
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("start node %s: %w", name, err)
	}
	// The file is a convenience, and no reason to stop a node.
	_ = os.WriteFile(pidPath, []byte(strconv.Itoa(cmd.Process.Pid)+"\n"), 0o600)
	defer func() { _ = os.Remove(pidPath) }()
	_ = cmd.Wait() // ProcessState says the same.
	if cmd.ProcessState.ExitCode() > 0 {
		return fmt.Errorf("node %s failed: %s (see %s)", name, lastLine(log), logPath)
	}
	return fmt.Errorf("node %s ended (%s)", name, cmd.ProcessState)
}

func lastLine(log *os.File) []byte {
	tail := make([]byte, 1000)
	size, _ := log.Seek(0, io.SeekEnd) // Failing that, the line is empty.
	n, _ := log.ReadAt(tail, max(0, size-int64(len(tail))))
	tail = bytes.TrimSpace(tail[:n])
	return tail[bytes.LastIndexByte(tail, '\n')+1:]
}

// awaitReady returns true once each node serves and calls its site healthy. A
// site that was stopped in a bad state gets healthTimeout, and is then ready anyway.
func awaitReady(ctx context.Context, profile *config.Profile, addrs []string) bool {
	client := rpc.NewClient(profile.Credentials, rpc.Options{})
	defer client.Close()
	untilAll(ctx, addrs, func(addr string) bool {
		resp, err := api.Ping.Call(ctx, client, addr, nil)
		return err == nil && resp.Ready
	})
	healing, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	untilAll(healing, addrs, func(addr string) bool {
		resp, err := api.Status.Call(healing, client, addr, nil)
		return err == nil && resp.Healthy
	})
	return ctx.Err() == nil
}

// untilAll returns once each address has passed the test, or ctx has ended.
func untilAll(ctx context.Context, addrs []string, passes func(addr string) bool) {
	for _, addr := range addrs {
		for !passes(addr) {
			if !wait.Sleep(ctx, 25*time.Millisecond) {
				return
			}
		}
	}
}
