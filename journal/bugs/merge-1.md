# merge-1: fsspec's whole-file caches kept a truncated download

- **Found by:** a model acting as a tester.
- **How it showed:** A connection broke during a download through `simplecache` or `filecache`. The retry returned about 450,000 of 2,097,152 bytes without an error.
- **Cause:** The inherited `_get_file` writes directly to the destination, and both caches treat an existing file as complete.
- **Fix:** The module downloads to a temporary file beside the destination. It then renames that file, or copies it into an existing one, which keeps its owner, mode and hard links. File objects, symbolic links, devices, and files without read access or in a read-only directory are still written directly. With `compression`, the caches write their file without `_get_file`, and the retry returned 0 bytes. The module now [refuses that option](../fsspec-module.md).
- **Test:** `check_interrupted_download`, which fails without the fix, and `check_download_destinations`, in the subtest `fsspec_methods` of test/tools. `check_caching_filesystems` expects the refusal.
- **Cost:** Overwriting a file writes the content twice, needs space for both copies, and blocks the event loop during the copy. A killed process leaves a partly overwritten destination if it was copying.
- **Failed attempts:** None.
