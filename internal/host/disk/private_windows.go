package disk

// makePrivate does nothing, since a socket gets the access of its folder.
func makePrivate() (undo func()) { return func() {} }
