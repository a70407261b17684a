# instrument-20: `get` published another download's partial file

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** After its partial file was deleted and created again by a second `get`, the first exited with 0 and left zeros.
- **Cause:** It verified its descriptor, and published, reread and removed by name.
- **Fix:** It checks that the name is the open file before and after it publishes, removes only its own file, and rereads through the descriptor. It also syncs the directory of each new file and directory.
- **Test:** `TestLocalFiles/replaced_partial_file`.
- **Cost:** One sync of a directory for each downloaded file.
- **Failed attempts:** None.
