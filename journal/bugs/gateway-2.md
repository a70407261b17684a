# gateway-2: the fsspec module returns a directory's index as content

- **Found by** a model acting as a tester: `cat_file` of a directory returned HTML, and a recursive `get` always failed.
- **Cause.** aiohttp followed the redirect from a directory's name to its index, and only `_info` checked for that.
- **Fix.** The module follows no redirect. Reading a directory raises `IsADirectoryError`, as does a `get` of one that is not recursive. A recursive `get` creates it.
- **Failed attempts.** Following the redirect and checking the final URL, also with `requote_redirect_url=False`: aiohttp decodes the base path when it joins
  a relative location, so a directory below `well 100%` got 400.
- **Test.** test/tools/testdata/check_fsspec.py. The script exits with 0.
- **Cost.** A proxy's redirect is an error. `open` with a given `size` sends one HEAD request.
- **Remains.** The server still redirects, because browsers and rclone list a directory without its slash. `curl -L` of a directory's name gets the index.
