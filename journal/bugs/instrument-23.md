# instrument-23: `put -r` of /proc/PID/root/DIRECTORY read the host's directory

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** It and `compare` exited with 0 without reading the container's files.
- **Cause:** `EvalSymlinks` reads the kernel's link as "/".
- **Fix:** `OpenTree` refuses unless the argument and its resolved path are the same directory of the same mount. `compare` checks that again at its end.
- **Test:** `TestTreeOfAnotherMountNamespaceIsRefused`.
- **Cost:** Such a path is refused, not stored.
- **Failed attempts:** None.
