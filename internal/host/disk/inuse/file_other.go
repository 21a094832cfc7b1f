//go:build !linux && !windows

package inuse

func userOfFile(string) (string, error) {
	return "", unproven("this system does not tell who has a file open")
}
