package scan

import "errors"

// Link is a name in a folder. Folder is what RenameWatcher.Watch returns for that folder, or zero if the watcher can't tell.
type Link struct {
	Folder uint64
	Name   string
}

// Rename says that a File has moved from one name to another.
type Rename struct {
	File     Handle
	From, To Link
}

// Handle follows a file or folder through its renames. The Handles of one file are equal.
// They share their watcher's state, and are no safer for concurrent use.
type Handle interface {
	// Look describes the file, wherever it is now. It fails if the file has been deleted.
	Look() (Info, error)
}

// These are errors of Handle.Look about a file that is not known to have been deleted.
var (
	ErrOutOfSight = errors.New("it has moved to a folder that is not watched")
	ErrRestless   = errors.New("it moves too fast to be followed")
)
