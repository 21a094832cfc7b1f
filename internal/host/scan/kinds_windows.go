package scan

import (
	"path/filepath"

	"golang.org/x/sys/windows"
)

func (f *File) kindOf(name string, _ *Info) (Kind, error) {
	entry, err := openHandle(filepath.Join(f.path, name), windows.FILE_READ_ATTRIBUTES, true)
	if err != nil {
		return Unknown, err
	}
	defer entry.Close()
	var fs [windows.MAX_PATH + 1]uint16
	err = windows.GetVolumeInformationByHandle(windows.Handle(entry.file.Fd()), nil, 0, nil, nil, nil, &fs[0], uint32(len(fs)))
	switch windows.UTF16ToString(fs[:]) {
	case "NTFS", "ReFS":
		return Reliable, nil
	case "FAT", "FAT32", "exFAT", "UDF":
		return Timeless, nil
	}
	return Unknown, err
}
