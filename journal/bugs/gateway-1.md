# gateway-1: the fsspec module's `ls` returns percent-encoded names

- **Found by** a model acting as a tester: a listed name was absent, or read another object.
- **Cause.** `HTTPFileSystem` binds `ls` to its own `_ls`, which parses the links of the HTML index. The module replaced only `_ls`.
- **Fix.** It binds `ls` too. `ls` of an object's name returns that object.
- **Test.** test/tools/testdata/check_fsspec.py. The script exits with 0. No cost.
