# connector-4: a resumed `cat --json` continued a torn line

- **Found by** a model acting as a tester. After a full disk, one blob was in no valid line of the output.
- **Cause.** A partly written blob stayed at the end of the file.
- **Fix.** `cat --position-file` truncates a blob that it could not finish. After SIGKILL or a power loss, `--json` first ends the torn line, if it can read its output file, as on Linux.
- **Test.** `TestResumedJSONStartsOnANewLine` and `TestFullOutputEndsWithTheSavedPosition` in internal/cli.
- **Cost.** None.
- **Failed attempts.** None.
