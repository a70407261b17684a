# gateway-3: `read` and `append` tokens reach `.chainstore/`

- **Found by** a model acting as a tester: a `read` token listed every multipart upload, and an `append` token created files there.
- **Cause.** Listings were not checked, and names only with the slash, although the files of the prefix `.chainstore` are inside the directory.
- **Fix.** Both need an admin. A listing of a shorter prefix, such as the empty one, had those names too, and only the client hid them. The tail now omits them and fills the page.
- **Test.** `TestSystemDirectoryNeedsAdmin` in test/security. The script exits with 0.
- **Cost.** One more index lookup for a page that crosses the directory. An object called `.chainstore` needs an admin.
