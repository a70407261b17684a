# One object with the name of an instrument blocked all of its later runs

- **Found by:** a model acting as a tester of the name check.
- **How it showed:** After an HTTP `PUT` to `lab1/sequencer-12`, every `sync` below that name exited with 5, for ever.
- **Cause:** `CheckName` refused each new name below an object, also if that name was a directory already.
- **Fix:** Only the name that would create the conflict is refused: the object must be proven to have nothing below it.
- **Test:** `testNameIsObjectOrDirectory`.
- **Cost:** One more request for an ancestor that is an object.
