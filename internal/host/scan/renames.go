package scan

// Handle names a file or folder for as long as it exists, wherever it moves on its file system.
type Handle string

// Rename says that a File has left its Name in the folder From.
type Rename struct {
	File, From Handle
	Name       string
}
