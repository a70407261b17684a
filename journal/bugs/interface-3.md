# interface-3: `echo 42 > file` on s3fs-fuse bound the name to an empty object

- **Found by** a model acting as a user. The command exited with 0.
- **Cause.** s3fs-fuse uploads a file whenever any descriptor of it is closed. A shell closes one before the first write. The second upload, with the bytes, was refused,
  and a shell ignores the result of `close`.
- **Fix.** An empty `PutObject` from s3fs-fuse gets `NotImplemented`, unless it is a directory marker. The second upload then creates the object.
- **Measured** with s3fs-fuse 1.90 and 1.97, which agree. Of 11 commands that write a file at once, 3 stored their bytes before (`cp`, `tee`, Python), 4 exited with 0 and stored
  an empty object, and 4 failed and stored one. Now all 11 store their bytes.
- **Tests.** `EmptyObjectOfMount` in test/s3, and `TestRedirectionOnS3FSFuseStoresItsBytes` in test/tools.
- **Cost.** That client cannot store an empty file. `touch` and `cp` report it, but `: > file` exits with 0 and stores nothing. The name stays usable.
- **Remains, as a documented limit.** `{ echo a; /bin/true; echo b; } > file` exits with 0 and stores only `a`, because the child's exit closes a descriptor.
  Up to the refused one, its requests are those of `echo a > file`, so no server can tell them apart.
- **Rejected.** Refusing every upload of s3fs-fuse: the shell would still exit with 0, and store nothing. Letting bytes replace an empty object: names are write-once.
