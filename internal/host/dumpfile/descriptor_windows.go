package dumpfile

import "os"

// openDescriptor returns nil, since no path stands for a descriptor here.
func openDescriptor(string) (*os.File, error) { return nil, nil }
