# A displaced file was said to be missing

If a folder was replaced during a backup, `restore`, `dump` and `ls` said that the snapshot had none of the paths that only the earlier folder had. A model that wrote none of the code found it.

The one lookup that they share now names the path at which the snapshot keeps such a file. They still exit 1, since a script that asks for a path expects the file under that name.

`TestAPathInAReplacedFolderIsNotSaidToBeMissing` covers it.
