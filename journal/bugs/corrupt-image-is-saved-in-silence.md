# A corrupt image was saved in silence

Release 0.5 told of a qcow2 image that QEMU had marked as corrupt, but only because it could add no bitmap to it. When backups stopped writing to stopped images, that notice went too. A model that wrote none of the code found it.

The backup now names an image of the chain that has the mark, from the description that it reads anyway. It does not run `qemu-img check`, which reads all of an image's tables, so damage that QEMU has not marked is not named.

`TestBackups/a corrupt image` covers it.
