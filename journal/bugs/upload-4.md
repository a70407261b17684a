# upload-4: `get` replaced an empty file whose writer it could not see

- **Found by:** a model acting as a tester.
- **How it showed:** Another account had the file open. Its later bytes went to an unlinked inode, and `get` exited with 0.
- **Cause:** Hidden writers counted as absent.
- **Fix:** Such a file needs `--overwrite`.
- **Test:** `TestEmptyFileWithHiddenWritersIsNotReplaced`, on bindfs.
- **Cost:** On NFS, SMB or FUSE, `get` into a file from `mktemp` needs `--overwrite`.
- **Failed attempts:** None.
