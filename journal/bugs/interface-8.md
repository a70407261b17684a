# interface-8: one name with U+FFFE failed rclone's S3 listing of its directory

- **Found by** a model acting as a tester.
- **Cause.** XML cannot hold U+FFFE or U+FFFF, and rclone lists without `encoding-type=url` by default. No object can be deleted.
- **Fix.** The client, and so every interface, refuses to create an object with either character. A stored one stays readable, and its upload can be repeated.
  Prefixes of blobs appear in no XML, and may keep them.
- **Test.** `TestNoncharacterIsRefusedOnlyInNewNames`.
- **Rejected.** A refusal in `ValidateName`, which reads and stored records pass through too.
