package inuse

import (
	"errors"

	"golang.org/x/sys/windows"
)

// userOfFile opens it without sharing it with writers. Windows and its file servers refuse that while one has it open.
func userOfFile(path string) (string, error) {
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return "", err
	}
	handle, err := windows.CreateFile(name, windows.GENERIC_READ, windows.FILE_SHARE_READ|windows.FILE_SHARE_DELETE, nil, windows.OPEN_EXISTING, 0, 0)
	switch {
	case errors.Is(err, windows.ERROR_SHARING_VIOLATION):
		return "another program", nil
	case err != nil:
		return "", unproven("it can't be read")
	}
	return "", windows.CloseHandle(handle)
}
