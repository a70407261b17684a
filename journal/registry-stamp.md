# A registry node does not resume from a copy

## Problem

K8, record-7 and delta-4 all start with a registry whose majority returns to an earlier state. Servers cannot tell that from a crash, and
[two attempts](bugs/record-7.md) to handle it in the servers broke other rules. The usual way to get there is a restore of files, and the node can see that.

## Options

| Option | Result |
| --- | --- |
| Handle the rollback in the servers | Failed twice, see record-7 |
| Remove one-member epochs | Would end record-7, but a lone survivor would serve no read |
| Compare modification times | `cp -a`, `tar` and `rsync -a` restore them |
| One stamp for the directory's life | Misses a restore that skips unchanged files, and one of `etcd/` alone |
| Require etcd's files to have equal change and modification times | Not built: etcd's own renames would look like a restore |
| Include the directory's change time | Not built: it would catch `mv data.old data`, but not a rename of the parent, and would refuse a harmless move |
| **A stamp that is replaced periodically, with its record inside etcd's data** | Chosen |

## Details that the first draft lacked

- A running node that renews its stamp without looking would bless files that were restored under it. One that compares the change time would stop
  renewing after a harmless `chown`, and then need a rebuild after the next power loss, perhaps years later. It now keeps the stamp open and compares
  only the inode. A mismatch counts as a damaged log, so the node rejoins while the others run.
- A missing record means an earlier release only if there is no stamp either. The first stamp is announced by an empty record, so a power loss between the two files is no mismatch.
- A renewal takes four syncs. It follows each change within 1 s, and a stop renews too, because that bounds what `rsync` can roll back unnoticed.
- A restore of only etcd's own files left the stamp valid ([trial-3](bugs/trial-3.md)), so the record also has the applied index.
- `dev` would have waited for ever in a copied directory. It now fails with the node's message.

## What remains

A snapshot of the device, an original directory that is moved back, and a whole directory from an earlier release have no trace of the rollback. The tests of
the servers' restoration of epochs imitate a snapshot with `clustertest.SnapshotRegistry`, which stamps the restored copy. Their other steps are unchanged.

## The simulation after a fork

It stopped checking R11 on a chain whose history had forked. It now checks each projection against its own branch. 200 seeds of
`TestSeedsWithRollbacks` from 280000000 had 188 forks and 269 epochs in forked histories, and passed.
