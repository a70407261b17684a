# Sizes, paths and files as users type and save them

- **Found by:** a model that gave the commands and the Python package about 150 variants of their files and 250 of their arguments.

| Input | Result | Fix |
| --- | --- | --- |
| The size `2.01MB` | One byte short, by floating-point arithmetic. As `--frame-size` it would shift every frame | Exact arithmetic |
| The sizes `4.096` and `0.5` | 4 bytes and 0, which removes a quota | A fraction needs a unit |
| A Python path as `bytes` | A spool or position named `b'...'` | `os.fsdecode` |
| `since` or a timeout of another Python type | An error that did not name the argument | `TypeError` |
| A position with a byte order mark; a token, key, certificate or configuration in UTF-16 | An error that did not name the encoding | Package `textfile`, which replaces seven copies of that logic |
| A relative `ca-file` or `token-file` in `mirror.toml` | Relative to the working directory, unlike `key-file` | Relative to the file |

- **Left:** Files with only CR between lines are refused, except filter rules. The library that reads `--s3-credentials-file` opens it itself, so that file must be UTF-8. `200Mb` is 200 MB.
- **Tests:** `TestParseSize`, `TestParseSizeIsExactForDecimalFractions`, `TestDecodeReturnsTextOfEachEncoding`, `TestPositionFileMayHaveByteOrderMark`,
  `TestMirrorConfigFileResolvesPathsAgainstItsDirectory`, `test_arguments_of_other_types`.
