# A secret key was truncated at `#` or `;`

- **Found by:** a model, acting as a tester.
- **How it showed:** With the correct key `first-part#second-part`, `mirror enable` failed with `SignatureDoesNotMatch`.
- **Cause:** The S3 library parses the file with options that start a comment anywhere in a value.
- **Fix:** The command parses it with the same INI library, and a comment needs a space before it.
- **Test:** `TestS3SecretMayContainCommentCharacters`.
- **Cost:** The undocumented `credential_process` and `[profile default]` no longer work.
