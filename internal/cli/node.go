package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/kit"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/internal/wait"
)

func nodeCommand(a *app) *cobra.Command {
	cmd := groupCommand("node", "Add, drain, replace and remove a site's nodes",
		nodeAddCommand(a, false), nodeAddCommand(a, true), nodeDrainCommand(a), nodeRemoveCommand(a), nodeRecoverCommand(a))
	cmd.Long = `Change a site's nodes while it runs. The site is the one that --site names, or else
the one that the node's name begins with, as hamburg-4 does with hamburg.`
	return cmd
}

// chooseSiteOf fixes the site of a command about a node, so that it never fails
// over to another.
func (a *app) chooseSiteOf(node string) error {
	profile, err := a.profile()
	if err != nil || a.siteName != "" {
		return err
	}
	for _, site := range profile.Sites {
		if len(profile.Sites) == 1 || strings.HasPrefix(node, site.Name+"-") && len(site.Name) > len(a.siteName) {
			a.siteName = site.Name
		}
	}
	if a.siteName == "" {
		return fmt.Errorf("pass --site to say which site %q belongs to", node)
	}
	return nil
}

func nodeAddCommand(a *app, replace bool) *cobra.Command {
	var dir, rack string
	cmd := &cobra.Command{
		Use:   "add NAME ADDRESS --kit KIT",
		Short: "Write the folder of a new node, which joins when it starts",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			req := &api.AdmitRequest{NodeAddress: api.NodeAddress{Name: args[0]}, Replace: replace}
			if err := errors.Join(trust.CheckName(req.Name), a.chooseSiteOf(req.Name)); err != nil {
				return err
			}
			if len(args) > 1 {
				req.Addr = args[1]
				if err := config.CheckAddr(req.Addr); err != nil {
					return err
				}
			}
			if err := config.CheckRack(rack); err != nil && cmd.Flags().Changed("rack") {
				return err
			}
			path, err := writeNode(cmd.Context(), a, dir, rack, req)
			if err != nil {
				return err
			}
			return a.result(map[string]string{"name": req.Name, "config": path},
				"Copy %s to the node, and run there: meshvault serve --config node.toml --data DIR", filepath.Dir(path))
		},
	}
	if replace {
		cmd.Use, cmd.Args = "replace NAME [ADDRESS] --kit KIT", cobra.RangeArgs(1, 2)
		cmd.Short = "Write the folder of a machine that takes a node's place"
		cmd.Long = `Write the folder of a machine that takes a node's place, at the same address or a new one.
It joins when it starts, once the old machine has stopped. A node that only lost its
disk needs no command: start it on an empty one.`
	}
	cmd.Flags().StringVar(&dir, "kit", "", "the `folder` that init wrote; only its recovery/ is needed")
	cmd.Flags().StringVar(&rack, "rack", "", "the `name` of what may fail together with the node, as in mesh.toml; a replacement keeps the old one's")
	require(cmd, "kit")
	return cmd
}

// writeNode has the site vet a node, writes its folder, and returns its node.toml.
func writeNode(ctx context.Context, a *app, dir, rack string, req *api.AdmitRequest) (string, error) {
	k, err := a.openKit(dir)
	if err != nil {
		return "", err
	}
	admitted, err := call(ctx, a, api.AdmitNode, req)
	if err != nil {
		return "", err
	}
	// The node would count as a rack of its own, and packs would grow too wide to outlast the rack that it is in.
	if !req.Replace && cmp.Or(rack, admitted.Rack) == "" && len(admitted.Racks) >= max(len(admitted.Others), 1) {
		return "", fmt.Errorf("the nodes of site %s are in racks (%s); say with --rack which one %s is in",
			a.siteName, strings.Join(slices.Compact(slices.Sorted(maps.Values(admitted.Racks))), ", "), req.Name)
	}
	if err := k.AddNode(a.siteName, req.Name, admitted.Addr); err != nil {
		return "", err
	}
	path := k.NodeConfig(req.Name)
	cfg, err := config.LoadNode(path)
	if err != nil {
		return "", err
	}
	cfg.Rack, cfg.Installation = cmp.Or(rack, admitted.Rack, cfg.Rack), admitted.Installation // The kit may have missed an installation, or have one that was never used.
	// The kit names only the founders, which may all have gone. The node is not
	// on its own list, so that it forms a site only with nodes that know of it.
	present := []config.Member{{Name: req.Name, Addr: admitted.Addr}}
	if len(admitted.Others) > 0 {
		cfg.Nodes = nil
		for _, other := range admitted.Others {
			cfg.Nodes = append(cfg.Nodes, config.Member(other))
		}
		present = append(present, cfg.Nodes...)
	}
	racks := map[string]string{req.Name: cfg.Rack}
	maps.Copy(racks, admitted.Racks)
	if err := k.NoteNodes(a.siteName, present, admitted.Removed, racks); err != nil {
		return "", err
	}
	if err := cfg.Save(filepath.Dir(path)); err != nil {
		return "", err
	}
	return path, registerNode(ctx, a, path)
}

func nodeDrainCommand(a *app) *cobra.Command {
	var undo, wait bool
	cmd := &cobra.Command{
		Use:   "drain NAME",
		Short: "Move a node's data and vote to the others, so that it can be removed",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := a.chooseSiteOf(args[0]); err != nil {
				return err
			}
			load, err := call(cmd.Context(), a, api.DrainNode, &api.DrainRequest{Name: args[0], Undo: undo})
			if err == nil {
				explainRemains(a, load)
			}
			if err == nil && wait {
				load, err = awaitDrained(cmd.Context(), a, load)
			}
			switch {
			case err != nil:
				return err
			case !load.Draining:
				return a.result(load, "%s stays in service.", load.Name)
			case load.Packs == 0 && load.Stuck() != nil:
				return load.Stuck()
			case !load.Empty:
				return a.result(load, "%s is draining, with %s to move.", load.Name, text.Count(load.Packs, "pack"))
			}
			return a.result(load, "%s is empty. To finish, run: meshvault node remove %[1]s", load.Name)
		},
	}
	cmd.Flags().BoolVar(&undo, "undo", false, "keep the node after all")
	cmd.Flags().BoolVar(&wait, "wait", false, "return once the node is empty")
	cmd.MarkFlagsMutuallyExclusive("undo", "wait")
	return cmd
}

// explainRemains says why a drain can't end by itself, if that is so.
func explainRemains(a *app, load *api.NodeLoad) {
	if err := load.Stuck(); err != nil && load.Draining && load.Packs > 0 {
		a.messages.Printf("%v.", err)
	}
	if load.Draining && load.LostPacks > 0 {
		a.messages.Printf("%s has the remains of %s, which can't be moved. To end the drain, bring back the missing disks, "+
			"or forget the snapshots that `meshvault check` names, empty them from the trash, abort any S3 uploads from before the loss, and run gc.", load.Name, text.Count(load.LostPacks, "lost pack"))
	}
}

func awaitDrained(ctx context.Context, a *app, load *api.NodeLoad) (_ *api.NodeLoad, err error) {
	var left atomic.Uint64
	left.Store(load.Packs)
	defer a.messages.Progress(func() string { return text.Count(left.Load(), "pack") + " to move" })()
	// One full node need not stop a drain, so it is named only once nothing moves.
	const pollsBeforeStalled = 6
	still := 0
	for !load.Empty && (load.Packs > 0 || load.Stuck() == nil) {
		if !wait.Sleep(ctx, 500*time.Millisecond) {
			return nil, ctx.Err()
		}
		explained := load.LostPacks > 0 || load.Stuck() != nil
		if load, err = call(ctx, a, api.WeighNode, &api.NodeName{Name: load.Name}); err != nil {
			return nil, err
		}
		if !load.Draining {
			return nil, fmt.Errorf("the drain of %s was undone", load.Name)
		}
		if !explained {
			explainRemains(a, load)
		}
		if left.Swap(load.Packs) != load.Packs || len(load.Full) == 0 {
			still = 0
		} else if still++; still == pollsBeforeStalled {
			a.messages.Printf("Waiting, with %s to move: there is no room on %s. Run gc, add a node, or run: meshvault node drain %s --undo",
				text.Count(load.Packs, "pack"), strings.Join(load.Full, ", "), load.Name)
		}
	}
	return load, nil
}

func nodeRemoveCommand(a *app) *cobra.Command {
	var force bool
	var dir string
	cmd := &cobra.Command{
		Use:   "remove NAME",
		Short: "Take a drained or dead node out of its site",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := a.chooseSiteOf(args[0]); err != nil {
				return err
			}
			k, err := a.kitAtHand(dir)
			if err != nil {
				return err
			}
			_, err = call(cmd.Context(), a, api.RemoveNode, &api.RemoveRequest{Name: args[0], Force: force})
			if rpc.CodeOf(err) == rpc.NotFound && k != nil && k.HasNode(a.siteName, args[0]) {
				if _, err := call(cmd.Context(), a, api.RemoveNode, &api.RemoveRequest{Name: args[0], Force: force, Unjoined: true}); err != nil {
					return err
				}
				if err := k.NoteRemoval(a.siteName, args[0]); err != nil {
					return err
				}
				return a.result(map[string]string{"removed": args[0]}, "%s had not joined site %s, and now cannot. The kit no longer lists it.", args[0], a.siteName)
			}
			if err != nil {
				return err
			}
			if k != nil {
				if err := k.NoteRemoval(a.siteName, args[0]); err != nil {
					a.messages.Printf("The kit still lists the node: %v", err)
				}
			}
			return a.result(map[string]string{"removed": args[0]}, "%s has left site %s. If it is running, it will stop.", args[0], a.siteName)
		},
	}
	cmd.Flags().BoolVar(&force, "force", false, "remove it although it holds data, if the others can rebuild that")
	cmd.Flags().StringVar(&dir, "kit", "", "a kit's `folder` in which to note it; the default is the profile's folder, if that is one")
	return cmd
}

// kitAtHand opens the kit in dir. Without a dir it returns the kit in which the profile lies, or nil.
func (a *app) kitAtHand(dir string) (*kit.Kit, error) {
	if dir != "" {
		return a.openKit(dir)
	}
	if k, err := a.openKit(filepath.Dir(a.profilePath)); err == nil {
		return k, nil
	}
	return nil, nil //nolint:nilnil // The kit belongs offline.
}

func nodeRecoverCommand(a *app) *cobra.Command {
	var without []string
	var dir string
	cmd := &cobra.Command{
		Use:   "recover --without NAME[,NAME...]",
		Short: "Restart a site that waits for nodes whose disks are gone for good",
		Long: `Restart a site that waits for nodes whose disks are gone for good. status names them.

That loses no confirmed backup, unless another disk is an old copy or most voters are
gone. Be sure that those nodes are not merely cut off: a majority that is still
running elsewhere would go on as a second site.
Without most voters it needs the kit, since the rest may have missed a revocation.
So it does if the site stopped just after a revocation.
A site that has a leader is left as it is.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if len(without) == 0 || slices.Contains(without, "") {
				return errors.New("--without needs the names of the nodes that are gone")
			}
			if err := a.chooseSiteOf(without[0]); err != nil {
				return err
			}
			req := &api.RecoverRequest{Without: without}
			k, err := a.kitAtHand(dir)
			if k != nil {
				req.Endorsement, err = k.Endorse(a.loaded.Credentials.Identity(), req.Purpose(a.siteName))
			}
			if err != nil {
				return err
			}
			if _, err := call(cmd.Context(), a, api.RecoverSite, req); err != nil {
				return err
			}
			return a.result(map[string]any{"site": a.siteName, "running": true},
				"Site %s is running. Replace or remove the nodes that status shows as down.", a.siteName)
		},
	}
	cmd.Flags().StringSliceVar(&without, "without", nil, "the `names` of the nodes that are gone")
	cmd.Flags().StringVar(&dir, "kit", "", "the kit's `folder`, if most voters are gone; the default is the profile's folder, if that is one")
	require(cmd, "without")
	return cmd
}
