# interface-7: a filter or a typo gave a plausible, wrong result

- **Found by** a model acting as a user: `ls PREFIX/ --since 2099-01-01` listed every directory, and `cat` of a mistyped prefix printed nothing unless stderr was a terminal.
- **Cause.** A directory has no time, so no bound applied to it. An empty result looked the same for an unused name and for a filter without matches.
- **Fix.** With a bound, the client lists the objects and derives the directories. `cat`, also with `--follow`, a bound or a position, warns of a prefix that has no file.
- **The same kind.** `ls`, `files` and `chunks` explain an empty result. `usage TYPO --silent-for` looked like a lab without silent instruments, and now warns.
  `--since DATE --until DATE` with one date could select nothing, and is refused. The HTTP directory index ignored `since`, `until`, `prefix`, `after` and `limit`, and now refuses them.
- **Tests.** `ls selects by time`, `empty results` and `bad times and positions` in `TestReaders`, and `TestCollapseDirectoriesResumesAsServersDo`.
- **Cost.** `ls` with a bound reads as many names as `ls -r`.
- **Rejected.** Exit code 3 for an empty result: scripts poll with `ls` and `cat` for names that do not exist yet.
