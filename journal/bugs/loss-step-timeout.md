# loss-step-timeout: with a short timeout, the losses of a chain could never be listed

- **Found by:** the simulation, once its runs went on after the loss of a marked batch. Later changes of the schedule hid that seed.
- **How it showed:** For 90 s, each attempt to declare a range lost failed with "no response before the timeout". It looked like a hang of the server.
- **Cause:** A server works on a step for 1 s and then finishes its batch, which took 1.85 s on hard disks without a page cache. The client's timeout was 1 s, and counted that work.
- **Fix:** A step has 10 s beyond the timeout.
- **Left:** A batch whose records take longer than both still needs a longer `--timeout`. A cursor inside a batch would remove that limit.
- **Test:** `TestListLossesWaitsForAStepThatExceedsTheTimeout`.
