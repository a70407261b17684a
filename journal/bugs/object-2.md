# object-2: two runs held one reservation

- **Found by:** a model acting as a tester.
- **How it showed:** A `sync --marker` was interrupted before it named a file, and its directory was moved. The next run at that path named some files. The first then resumed, and exited with 0 over the files of both.
- **Cause:** The second run counted as a rewritten marker, which only its local state recorded. The store still accepted the first run's time.
- **Fix:** Every attempt appends its marker's time with the next numbered key, and must know the times of all earlier attempts. It finds the end of that sequence by appending a nonce, so an `append` token is enough. A refused attempt records no time.
- **Test:** `TestSync/takeover_ends_a_reservation` and `stored_attempts`, the format's fixture, in test/cli. Both fail without the fix. The tester's script passed. Repeated attempts and a rewritten marker also worked against servers of b6cd9d4, 40110fd and 785233b, with `append` and `admin` tokens.
- **Cost:** Two small blobs per pass that uploads to a new name (reserve-6), and two or more repeated appends for each earlier attempt. Once a rewritten marker is recorded, restoring its old time no longer replaces a lost state. A resumed run cannot finish on a full cluster (takeover-4).
- **Failed attempts:** None.
