# interface-5: the `put` that filled a cluster exited with 11 instead of 13

- **Found by** a model acting as a user, once. It repeated in 6 of 6 runs for the upload that fills the disks, and for none of the 12 later ones.
- **Cause.** A blob whose attempt has an unknown outcome reports a later refusal as `unavailable`, since it may still become visible. That also applied to the blobs of an object,
  although no manifest points to a blob without a receipt.
- **Fix.** Only the manifest's attempts make an upload ambiguous. That also covers `overloaded`, a refused token, and S3's parts.
- **Test.** `TestPutReportsAmbiguityOnlyOfItsManifest`.
