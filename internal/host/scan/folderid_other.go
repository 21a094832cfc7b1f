//go:build !linux && !darwin

package scan

// FolderID is empty, since it is not known here.
func FolderID(string) string { return "" }
