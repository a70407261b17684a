# An object hid a stored run

- **Found by:** a model that followed the manual as a user.
- **How it showed:** `put FILE lab1/run-7`, typed like `cp`, succeeded. rclone then copied only that file for the run, and exited with 0.
- **Cause:** Nothing compared a new name with the directories.
- **Fix:** `put` and `sync` refuse a new name that is proven to be a directory, or to lie below an object. A tree asks once for each directory, and checks no file of one that was empty.
- **Cost:** A single `put` makes a lookup for each segment of its name, and one listing. A file in a directory that has objects costs one more lookup, and a listing if it is new. An unavailable chain delays a command by 2 s a minute.
- **Remains:** Two racing commands can still store both names, and so can HTTP, S3 and the Go client. Names are on different chains, so only a transaction across chains could exclude that.
- **Test:** `TestSync`, "name is an object or a directory".
