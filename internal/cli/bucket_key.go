package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/s3"
	"github.com/meshvault/meshvault/internal/text"
	"github.com/meshvault/meshvault/internal/trust"
)

// bucketKey is all that an S3 client must be told.
type bucketKey struct {
	AccessKey trust.AccessKey `json:"access_key"`
	SecretKey string          `json:"secret_key"`
	// Key names it in "credential list" and "credential revoke".
	Key       trust.Fingerprint   `json:"key"`
	Region    string              `json:"region"`
	CA        string              `json:"ca"`
	Endpoints map[string][]string `json:"endpoints"`
}

func bucketKeyCommand(a *app) *cobra.Command {
	var req api.BucketKeyRequest
	cmd := &cobra.Command{
		Use:   "key --host NAME",
		Short: "Make an S3 key for a host's buckets",
		Long: `Make a new S3 key, which can create and use that host's buckets at every site that
keeps them, and print it with the endpoints and the certificate authority.
It is shown only once.

"credential list bucket-key" lists the keys, and "credential revoke --key KEY" ends
one. Revoking a host ends all of its keys.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if req.Host, err = a.host(req.Host); err != nil {
				return err
			}
			if req.Host == "" {
				return errors.New("a bucket belongs to a host: name it with --host")
			}
			_, _ = rand.Read(req.Nonce[:]) // It never fails.
			resp, err := call(cmd.Context(), a, api.IssueBucketKey, &req)
			if err != nil {
				return err
			}
			return printBucketKey(a, bucketKey{
				AccessKey: resp.AccessKey, SecretKey: resp.SecretKey, Key: resp.AccessKey.Fingerprint(),
				Region: s3.Region, CA: string(a.loaded.Credentials.RootPEM()), Endpoints: endpointsOf(resp.Sites),
			})
		},
	}
	cmd.Flags().StringVar(&req.Host, "host", "", "the `name` of the host that owns the buckets (default the profile's)")
	return cmd
}

func endpointsOf(sites []api.SiteNodes) map[string][]string {
	endpoints := map[string][]string{}
	for _, site := range sites {
		for _, node := range site.Nodes {
			endpoints[site.Name] = append(endpoints[site.Name], "https://"+node)
		}
	}
	return endpoints
}

func printBucketKey(a *app, k bucketKey) error {
	if a.json {
		return a.printJSON(k)
	}
	var out strings.Builder
	fmt.Fprintf(&out, "Access key: %s\nSecret key: %s\nRegion:     %s\nTo end it:  meshvault credential revoke --key %s\n\nEndpoints:\n", k.AccessKey, k.SecretKey, k.Region, k.Key)
	for _, site := range slices.Sorted(maps.Keys(k.Endpoints)) {
		fmt.Fprintf(&out, "  %s\n", text.Safe(site+": "+strings.Join(k.Endpoints[site], " ")))
	}
	_, err := fmt.Fprintf(a.stdout, "%s\nCertificate authority:\n%s", &out, k.CA)
	return err
}
