# The installation of a pack deleted that pack, and then the server's last copy

- **Found by** seed 5302491 of `TestSeeds`, and diagnosed by a model: `server-2 deletes … which has its only copy of the committed batch`. The other two servers kept their copies.
- **What happened.** Disk errors made the server rebuild its catalog repeatedly. The archiver had written a new pack, but not yet installed it. A rebuild found that file, could not read its summary, and indexed it like a segment.
  The archiver then installed the file in place of the extents of its range, and deleted their files: the new pack itself. Reclamation trusted the pack that had just been verified, and deleted an older copy too.
- **Cause.** The product, also in v0.6. `InstallPack` assumed that no replaced extent is stored in the new file. A received pack is not affected, since it leaves the replaced files to reclamation, which skips a file in use.
- **Fix.** `RetireSegments` deletes only the index file of an extent that is stored in the installed pack.
- **Test.** `TestInstallationKeepsAPackThatARebuildIndexedLikeASegment`, with a mutant. On v0.6 it ends with no file of the log. With the fix added to its commit, the seed passes.
- **Cost.** None.
