//go:build !unix

package config

import "os"

// KeepAccess does nothing here, where a new file takes its access from its folder.
func KeepAccess(*os.File, string, os.FileMode) {}
