# client-2: zero-padded numbers were octal

- **Found by** a model acting as a tester. `read FILE 00000100 10` returned bytes 64 to 73.
- **Cause.** The parser's integer decoders call `strconv.ParseInt` with base 0.
- **Fix.** One decimal decoder for every integer kind, so for every argument and flag.
- **Test.** `TestBlobCommands/zero-padded_numbers` in test/cli.
- **Cost.** `0x10`, `0b1` and `1_000`, which no document mentioned, are refused with exit code 2.
