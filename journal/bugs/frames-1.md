# frames-1: a frame waited over 1 s for one paused server

- **Found by:** a model that ran further seeds of `TestStreamsWaitForNoPausedServer`.
- **How it showed:** 1 of 200 seeds failed, and 4 of 400 with the longest latencies of network and disks, with 1.08 to 1.22 s.
- **Cause:** An append took up to 0.15 s there, and a frame that exceeds the window needs four in a row. The move then took up to 0.67 s, since [each of its delays](../follower-lag.md#a-frame-behind-a-paused-server) is a multiple of that latency. They protect an overloaded cluster from thousands of clients.
- **Fix:** A client with a stream bounds those delays while its mean latency is at most 250 ms. A spool sends three quarters of its window instead of half.
- **Test:** `TestStreamDetectsAFaultEarlyUnlessItsLatencyShowsAnOverload`, `TestSpoolSendsMostOfTheWindowAndStillTakesFrames`, and the seeds.
- **Cost:** At a latency of 40 to 250 ms, a stream sends up to 13 probes a second while it gets no receipt. During an outage, a quarter of the window buffers frames for the spool, instead of half.
