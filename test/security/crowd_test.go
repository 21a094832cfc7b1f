//go:build linux

package security_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/test/harness"
)

var (
	crowd     = flag.Int("hosts", 200, "how many hosts TestCrowd starts at once")
	crowdSize = flag.Int("host-bytes", 64<<10, "how much incompressible data each of them saves")
)

// TestCrowd has every host enrol and back up at the same instant, each with its
// own key and connections. It logs how long they took.
func TestCrowd(t *testing.T) {
	m, admin := start(t, 1)
	token := admin.grant("token", "add", "crowd").load()
	connect := func(creds *trust.Credentials) (*client.Site, func()) {
		c := rpc.NewClient(creds, rpc.Options{Site: admin.site.Name})
		site := client.New(admin.site.Name, c, token.Sites[0].Nodes)
		site.Timing = site.Timing.LastResort()
		return site, c.Close
	}
	hosts := make([]*trust.Credentials, *crowd)

	newKey := make([]func() (trust.Key, error), *crowd)
	for i := range newKey {
		newKey[i] = sync.OnceValues(trust.NewKey)
	}
	atOnce(t, "enrolled", func(i int) error {
		key, err := newKey[i]()
		if err != nil {
			return err
		}
		req := api.IssueRequest{Role: trust.Host, Name: fmt.Sprint("host-", i)}
		if req.PublicKey, err = key.Public(); err != nil {
			return err
		}
		site, hangUp := connect(token.Credentials)
		defer hangUp()
		resp, err := client.Call(t.Context(), site, api.Issue, &req)
		if err == nil {
			hosts[i], err = token.Credentials.Adopt(key, resp.Chain)
		}
		return err
	})

	uploads, roots := make([]api.UploadRequest, *crowd), make([]chunk.Name, *crowd)
	for i := range uploads {
		uploads[i], roots[i] = prepareUpload(t, hosts[i].Identity().Name, uint64(i))
	}
	atOnce(t, "backed up", func(i int) error {
		site, hangUp := connect(hosts[i])
		defer hangUp()
		upload := &uploads[i]
		if _, err := client.Call(t.Context(), site, api.Begin, &api.BeginRequest{Host: upload.Host, Dataset: "default", Key: upload.Key}); err != nil {
			return err
		}
		stored, err := client.Call(t.Context(), site, api.Upload, upload)
		if err != nil {
			return err
		}
		_, err = client.Call(t.Context(), site, api.Commit, &api.CommitRequest{
			Host: upload.Host, Dataset: "default", Key: upload.Key, Root: roots[i], Receipts: []api.Receipt{{Names: upload.Names, MAC: stored.MAC}},
		})
		return err
	})

	for _, args := range [][]string{{"snapshots"}, {"credential", "list", "host"}, {"audit", "--hosts", "--limit", "0"}} {
		if listed := ask[[]any](admin, args...); len(listed) != *crowd {
			t.Errorf("%q lists %d", args, len(listed))
		}
	}
	for _, node := range m.Nodes() {
		peak := node.Usage().PeakMemory
		t.Logf("%s peaked at %d MiB", node.Name, peak>>20)
		if peak > 2<<30 {
			t.Errorf("%s took more than 2 GiB", node.Name)
		}
	}
}

func atOnce(t *testing.T, what string, work func(host int) error) {
	t.Helper()
	took, errs := make([]time.Duration, *crowd), make([]error, *crowd)
	var running sync.WaitGroup
	began := time.Now()
	for i := range took {
		running.Go(func() {
			// As the commands do, a host that found the site crowded tries a second time.
			if errs[i] = work(i); errors.Is(errs[i], client.ErrCrowded) {
				errs[i] = work(i)
			}
			took[i] = time.Since(began).Round(time.Millisecond)
		})
	}
	running.Wait()
	if errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil }); len(errs) > 0 {
		t.Fatalf("%d hosts have not %s; the first: %v", len(errs), what, errs[0])
	}
	slices.Sort(took)
	t.Logf("%d hosts %s: the first after %s, half after %s, all after %s", len(took), what, took[0], took[len(took)/2], took[len(took)-1])
}

// prepareUpload makes the one upload of a backup of random files.
func prepareUpload(t *testing.T, host string, seed uint64) (api.UploadRequest, chunk.Name) {
	t.Helper()
	data := make([]byte, *crowdSize)
	_, _ = rand.NewChaCha8(chunk.Sum(fmt.Append(nil, seed))).Read(data)
	var chunks []chunk.Chunk
	dir := manifest.NewDirBuilder(nil, func(node manifest.Node) error {
		chunks = append(chunks, chunk.Chunk{Name: node.Name, Data: node.Data})
		return nil
	})
	for part := range slices.Chunk(data, 64<<10) {
		extent := manifest.Extent{Name: chunk.Sum(part), Size: uint64(len(part)), Cut: manifest.CutOf(part)}
		chunks = append(chunks, chunk.Chunk{Name: extent.Name, Data: part})
		name := fmt.Sprintf("%09d", len(chunks))
		harness.Check(t, dir.Add(&manifest.Entry{Name: name, Type: manifest.File, Content: manifest.Content{Size: extent.Size, Extents: []manifest.Extent{extent}}}))
	}
	root, err := dir.Finish()
	harness.Check(t, err)
	blocks := block.Build(chunks)
	return api.UploadRequest{Host: host, Key: record.NewKey(), Names: block.Names(blocks), Bulk: rpc.Bulk{Parts: block.Encodings(blocks)}}, root
}
