# gateway-5: one malformed object record breaks every listing above it

- **Found by** a model acting as a tester: a scoped `append` token stored a record without attributes, and `ls -r` then failed with `data lost` for ever.
- **Cause.** The head checked only the length of the attributes, and `ListObjects` ended at the first entry that it could not decode.
- **Fix.** The head refuses a manifest that it cannot decode, that has over 128 KiB, or whose summary is not the record's attributes. For a record that is
  already stored, a listing has the name with `IsUnreadable`. Omitting it would state a false absence.
- **Tests.** `TestHeadRefusesInvalidManifests` in test/security, and `TestBadRecordAffectsOnlyItsOwnName` in client. The script exits with 0.
  test/rules stored arbitrary text as manifests, and now wraps that text in one. Its collision of an in-flight write moved from offset 0 to 100, into the content.
- **Cost.** The head decodes each manifest; not measured. A release with a new manifest version must upgrade the servers first. S3 and WebDAV list an unreadable record with size 0.
