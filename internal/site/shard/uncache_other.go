//go:build !linux

package shard

import "github.com/cockroachdb/pebble/v2/vfs"

func uncache(vfs.File) {}
