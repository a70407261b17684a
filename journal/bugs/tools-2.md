# tools-2: `sync` added a finished run to the name of another one

- **Found by:** a model acting as a tester.
- **How it showed:** The files of the second run were bound below the first, and only then did `sync` fail.
- **Cause:** Any local marker counted as the stored one, and the markers were compared last.
- **Fix:** Before it binds a name, `sync` compares the marker. If only the modification time differs, every file must be stored already.
- **Test:** `TestSync/finished_run_under_used_name`.
- **Cost:** A run that has both a new file and a marker with a new time needs another name.
- **Failed attempts:** None.
