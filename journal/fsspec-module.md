# The fsspec module refuses what it cannot make right

## Problem

The module corrected fsspec's stream and mmap classes by replacing `__class__`. Each correction left another way to the same fault:
[merge-1](bugs/merge-1.md), [merge-2](bugs/merge-2.md), [merge-3](bugs/merge-3.md), [last-1](bugs/last-1.md) and [interface-9](bugs/interface-9.md).
Caching filesystems bypass the module's `get_mapper` and `cat`, so they could not be corrected at all.

## Decision

| Rule | Removes | Cost |
| --- | --- | --- |
| Names are literal in `cat` and `get` | A key that is read as a pattern | Patterns need `glob` |
| `_open` fails unless `open` called it | `blockcache`, and caches with `compression` | Those are unusable |
| Every read is a range request, and `cache_type="mmap"` is refused | Four classes and the read buffer | `open_async` sends a request for each read |
| Downloads are staged with `O_TMPFILE` | Files of a killed process | None |

The module went from 314 to 295 lines, of which the imports take 11 more than before.

## What did not work

- **An ordinary exception for `blockcache`.** Its mapper catches every `Exception`, so `getitems(on_error="omit")` would return no keys, and now always. The refusal is a `BaseException`.
- **Literal names in `_expand_path` alone.** fsspec's `get` also tests the name when it chooses destinations, and would copy `d[1]/f` to `TARGET/f` instead of `TARGET`.
- **Passing `block_size=0` on.** `readline` reads one block at a time, and would return no bytes. It now selects the default size.

Rejected: patching fsspec's classes, which affects the whole process, and dropping the staging, which `simplecache` needs.
