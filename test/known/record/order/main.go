// Command order reads small files from a host's own snapshot, and prints their places among the arguments as the reply orders them.
//
//	order PROFILE SITE SNAPSHOT FILE...
package main

import (
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
)

func main() {
	if err := run(context.Background(), os.Args[1], os.Args[2], os.Args[3], os.Args[4:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(ctx context.Context, profilePath, siteName, snapshot string, files []string) error {
	profile, err := config.LoadProfile(profilePath)
	if err != nil {
		return err
	}
	sites, err := profile.Choose(siteName)
	if err != nil {
		return err
	}
	c := rpc.NewClient(profile.Credentials, rpc.Options{Site: siteName})
	defer c.Close()
	site := client.New(siteName, c, sites[0].Nodes)
	found, err := site.Resolve(ctx, api.ResolveRequest{Spec: snapshot})
	if err != nil {
		return err
	}
	req := api.ReadRequest{Snapshot: found.Snapshot.ID}
	for _, file := range files {
		data, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		req.Names = append(req.Names, chunk.Sum(data))
	}
	resp, err := client.Call(ctx, site, api.Read, &req)
	if err != nil {
		return err
	}
	blocks, err := block.DecodeAll(slices.Concat(resp.Parts...))
	for _, name := range block.Names(blocks) {
		fmt.Println(slices.Index(req.Names, name))
	}
	return err
}
