# `ls lab1` was refused for a token with the scope `lab1`

- **Found by:** a model acting as a tester.
- **How it showed:** Exit code 9, also with `-r` and `--follow`.
- **Cause:** The argument is the start of a name, and also matches `lab10`.
- **Fix:** `ls` takes an argument that equals a scope for that directory, unless an object has that name.
- **Test:** `TestNameCheckStaysInTheScope`.
- **Cost:** One lookup.
