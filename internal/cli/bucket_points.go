package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/text"
)

// onBucket completes a command whose argument and --host name a bucket.
func onBucket(a *app, cmd *cobra.Command, run func(context.Context, api.NamedBucket) error) *cobra.Command {
	var flag string
	cmd.Flags().StringVar(&flag, "host", "", "the `name` of the host that owns the bucket (default the profile's)")
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		host, err := a.host(flag)
		if err != nil {
			return err
		}
		if host == "" {
			return errors.New("a bucket belongs to a host: name it with --host")
		}
		return run(cmd.Context(), api.NamedBucket{Host: host, Name: args[0]})
	}
	return cmd
}

func bucketPointsCommand(a *app) *cobra.Command {
	var makeOne bool
	cmd := &cobra.Command{
		Use:   "points BUCKET --host NAME",
		Short: "List a bucket's restore points",
		Long: `List the earlier states of a bucket that "bucket open" can show, oldest first.

A bucket gets a restore point each hour in which it changes, and one for each side of a
clash. Policies, "hold" and "forget" treat them as snapshots of the dataset BUCKET+points.`,
	}
	cmd.Flags().BoolVar(&makeOne, "make", false, "first make a restore point of the bucket as it is now")
	return onBucket(a, cmd, func(ctx context.Context, b api.NamedBucket) error {
		var points []api.BucketPoint
		err := a.atSite(func(site *client.Site) error {
			points = []api.BucketPoint{}
			if makeOne {
				if _, err := client.Call(ctx, site, api.MakeBucketPoint, &b); err != nil {
					return err
				}
			}
			for req := (&api.BucketPointsRequest{Bucket: b}); ; {
				resp, err := client.Call(ctx, site, api.BucketPoints, req)
				if err != nil {
					return err
				}
				if points, req.After = append(points, resp.Points...), resp.Next; len(resp.Next) == 0 {
					return nil
				}
			}
		})
		if err != nil {
			return err
		}
		return printBucketPoints(a, points)
	})
}

func printBucketPoints(a *app, points []api.BucketPoint) error {
	if a.json || len(points) == 0 {
		return a.result(points, "The bucket has no restore point yet. Add --make to make one now.")
	}
	table := ui.NewTable(a.stdout, "ID", "TIME", "ORIGIN", "OBJECTS", "SIZE", "REMOVED", "CLASH")
	for _, p := range points {
		clash := ""
		if p.Clash {
			clash = "yes"
		}
		table.Row(p.ID.Short(), text.Time(p.Time), p.Origin, fmt.Sprint(p.Objects), text.Bytes(uint64(p.Bytes)), fmt.Sprint(p.Removed), clash)
		if p.Damaged {
			a.messages.Printf("restore point %s has lost some objects, and the others can be read; see `meshvault check`", p.ID.Short())
		}
	}
	return table.Flush()
}

func bucketOpenCommand(a *app) *cobra.Command {
	var req api.OpenBucketPointRequest
	var before instant
	cmd := &cobra.Command{
		Use:   "open ID --as BUCKET",
		Short: "Show a restore point as a read-only bucket",
		Long: `Show a restore point as a read-only bucket of the same host, at the site that answers.
It takes no space. Deleting that bucket with an S3 client closes it, and leaves the point.

With --removed, the bucket also has the objects that were overwritten or deleted since
the point before. Each key shows the newest object that it had, and the others as versions.
--before does the same with only the objects that were written before a time. To undo an
attack, give it the time at which that began, and open the first point after it.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if req.Point, req.Before = args[0], before.time; req.As == "" {
				return errors.New("name the new bucket with --as")
			}
			opened, err := call(cmd.Context(), a, api.OpenBucketPoint, &req)
			if err != nil {
				return err
			}
			return a.result(opened, "Site %s shows restore point %s as bucket %s of host %s.", opened.Site, opened.ID.Short(), opened.Name, opened.Host)
		},
	}
	cmd.Flags().StringVar(&req.As, "as", "", "the `name` of the new bucket")
	cmd.Flags().Var(&before, "before", "show each key's last object from before this local `time`"+`, as in "2027-01-31 18:00"`)
	cmd.Flags().BoolVar(&req.Removed, "removed", false, "also show the objects that had been overwritten or deleted")
	return cmd
}

func bucketRevertCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "revert ID",
		Short: "Take a bucket back to one of its restore points",
		Long: `Make each key of a bucket show what it does in a restore point, in one step, at every site.
Stop the bucket's program first. A site that lacks some of its writes refuses.

The state that this replaces becomes a restore point. A bucket with versioning keeps all its
versions, and gets new ones and delete markers. Its settings and clashes stay as they are.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			done, err := call(cmd.Context(), a, api.RevertBucket, &api.RevertBucketRequest{Point: args[0]})
			if err != nil {
				return err
			}
			for _, site := range done.Unheard {
				a.messages.Printf("site %s did not answer, or has writes that wait behind a lost object; "+
					"writes that only it has are not reverted, so check the bucket there when you can", site)
			}
			return a.result(done, "Bucket %s of host %s shows restore point %s. That changed %s.",
				done.Bucket.Name, done.Bucket.Host, done.ID.Short(), text.Count(done.Changed, "key"))
		},
	}
}

func bucketDismissCommand(a *app) *cobra.Command {
	return onBucket(a, &cobra.Command{
		Use:   "dismiss BUCKET --host NAME",
		Short: "Dismiss a bucket's clashes",
		Long: `Stop reporting the clashes of a bucket that the site has heard of, at every site.
Policies may then expire their restore points. The bucket itself does not change.`,
	}, func(ctx context.Context, b api.NamedBucket) error {
		points, err := call(ctx, a, api.DismissClashes, &b)
		if err != nil {
			return err
		}
		if len(points.IDs) == 0 {
			return a.result(api.IDs{IDs: []record.ID{}}, "Bucket %s has no clash.", b.Name)
		}
		return a.result(points, "Dismissed the clashes of bucket %s.", b.Name)
	})
}

func bucketAcceptLossCommand(a *app) *cobra.Command {
	return onBucket(a, &cobra.Command{
		Use:   "accept-loss BUCKET --host NAME",
		Short: "Let a bucket go on without a lost part of its list of keys",
		Long: `Let a bucket go on without the parts of its list of keys that no site has.

Those parts are filled from the bucket's earlier states. So the latest objects in them
may be missing, and some deleted ones may return. Every site must be reachable, with all
its disks. Afterwards, check the bucket with the program that writes it.

If "status" warns that the bucket lacks writes which the site had shown, this only ends that warning.`,
	}, func(ctx context.Context, b api.NamedBucket) error {
		loss, err := call(ctx, a, api.AcceptBucketLoss, &b)
		if err != nil {
			return err
		}
		return a.result(loss, "Bucket %s goes on with %s. It had %d.", b.Name, text.Count(int(loss.Objects), "object"), loss.ObjectsBefore)
	})
}

func bucketShareCommand(a *app) *cobra.Command {
	var remove bool
	cmd := &cobra.Command{
		Use:   "share BUCKET --host NAME",
		Short: "Mark a bucket as one that several sites write",
		Long: `Mark a bucket as one that programs change at several sites as a matter of course.
Its merges are then no clashes. What they drop stays in its hourly restore points.`,
	}
	cmd.Flags().BoolVar(&remove, "remove", false, "report the bucket's clashes again")
	return onBucket(a, cmd, func(ctx context.Context, b api.NamedBucket) error {
		req := &api.ShareBucketRequest{Bucket: b, Shared: !remove}
		if _, err := call(ctx, a, api.ShareBucket, req); err != nil {
			return err
		}
		if remove {
			return a.result(req, "Bucket %s is not shared.", b.Name)
		}
		return a.result(req, "Bucket %s is shared.", b.Name)
	})
}
