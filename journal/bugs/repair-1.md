# repair-1: a waiver lapsed after a restart while a server was away

- **Found by:** a model acting as a tester.
- **How it showed:** Two servers restarted while the third was down. Listings, new objects and new keys were `unavailable`.
- **Cause:** A waiver applies once its range is salvaged, which needs every server. That result was only in memory.
- **Fix:** Each server records it in the file `salvage`, on 2 disks. It still asks its peers again after a start.
- **Test:** `TestWaiverOutlastsARestartWhileAServerIsDown`.
- **Cost:** One more file. After an upgrade, every server must answer once.
- **Failed attempts:** None.
