# upgrade-4: a merged backup makes `init` trust a retired authority

- **Found by** a model acting as a tester: after restoring a backup made with `cp -a` after each step of a rotation, a new server accepted the retired key's tokens.
- **Cause.** `switch`, `finish` and `init-registry` were recorded only by a rename or a deletion, which a merged backup undoes.
- **Fix.** `finish` writes `finished`, and `init-registry` writes `initialized`. A key set in `next/` counts only if it is newer than the current one.
  Every command also compares `authority/` with `operator/ca.crt`, which each step overwrites. That retires the old keys of a rotation that an earlier release
  finished, and refuses an offline copy from before a rotation.
- **Tests.** internal/ops/deployment/backup_test.go. The script exits with 0.
- **Cost.** Two empty files, which earlier releases ignore.
- **Remains.** A `first-map.json` that an earlier release deleted has no record, so a merged backup still brings it back. Since [admin-7](admin-7.md), `init` asks the cluster before it uses that file.
