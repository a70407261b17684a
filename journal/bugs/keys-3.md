# keys-3: reads that congested a server's link removed healthy members

- **Found by:** a model acting as a tester. With 100 Mbit/s and a queue of 100 packets per server, 200 readers caused 3 to 6 epoch changes in 70 s. 200 HTTP readers of the tail's gateway caused 6.
- **Cause:** TCP keeps a few packets of every connection in flight, so more readers than the queue has packets overflow it all the time. Heartbeats, link tests and the log lost their packets with the readers'.
- **Fix:** A server watches the sockets on which it answers heartbeats. If a response stalls while at least 24 connections have a backlog of reads, it has the kernel pace each of them (`SO_MAX_PACING_RATE`) to an equal share of 70% of their rate. The limit then grows until the next stall, or until it is 4 times the highest measured rate.
- **Failed attempt:** The first version paced only the native protocol, and the HTTP readers still caused 6 epoch changes. The gateways now register their connections too.
- **Not tried:** Longer heartbeat timeouts would leave the log and the link tests exposed. A limit on concurrent writes cannot hold back what is already in the sockets' buffers.
- **Test:** `TestStalledHeartbeatPacesReadersBelowTheLinkRate` and the others in `congestion_test.go` use fake sockets. The real kernel is covered only by scripts, which need root. With pacing, the HTTP readers caused no epoch change in 1 run, and the native readers none in 3 runs that had the cores to themselves.
- **Still open:** In 1 further run, beside two test suites on the same 3 cores, the tail was removed for 3 s just after the readers started. No change followed in the remaining minute. The cause was not traced. The first stall may come before 24 readers have a backlog, and a peer that then cannot reconnect gives no further signal.
- **With a failure timeout of 3 s:** Four copies of the script at once on 4 cores, for 12 s each, removed a member in 3 of 8 runs. Keeping a stall valid for 5 s, until enough readers have arrived, also gave 3 of 8 and was dropped.
  A member that still commits or sends heartbeats now has 5 s, which gave 2 of 8. The cause is still not traced.
- **Cost:** In one traced run of the first version, the readers got about half of the link's rate right after the first stalls, and all of it 27 s later. The limit now grows faster. A stall for another reason, such as the loss of a peer, can pace many readers in the same way.
- **Limits:** The fix reacts to loss, and sees only this server's readers. It does not help if other traffic fills a shared link.
- **The remaining removals are not caused by the link.** Four copies on 4 cores removed a member in 6 of 8 runs, and in 4 of 4 with `--control`, where packets between servers bypass the queue.
  The script's reader processes starve the servers: a timer of 200 ms took up to 4.3 s, in which the tail ran for under 0.2 s and at most 4 readers had a backlog. That is a pause beyond the failure timeout.
  With the readers at `SCHED_IDLE`, two copies at once removed nobody in 8 runs of 12 s, and the slowest append took 3.3 s. The script is unchanged.

## The removals under CPU starvation

- **Cause:** On a host with hundreds of runnable processes per core, a server that has used its share waits for seconds. Its idle peers on that host run sooner, so they saw no pause of their own,
  and counted the silence in full. Their timers were late by 0.1 to 0.9 s about once a second, which showed that they shared the shortage.
- **Fix:** A timeout of silence grows by four times the lateness of the observer's own timers in the last 10 s, up to 10 s in all. Lateness below 100 ms, as from a cgroup's quota, does not count.
  A member that has processor time removes a silent one as before, and a refused connection still removes a member at once.
- **Rejected:** A fixed 10 s after two late timers would triple the failover time after a hiccup. Slowing the monitor's whole clock would also delay the proposals that end an outage.
- **Test:** `TestStarvedServerWaitsLongerForASilentMember` in internal/server/membership. Three or four copies of the script at once on 3 cores, for 12 s, removed a member in 6 of 7 runs before,
  and in 0 of 13 with this change and [read pacing](../read-pacing.md). Read pacing alone left 4 of 4. The unchanged script passed its one run.
- **Cost:** While every remaining member is starved, a silent failure is detected after up to 10 s instead of 3. A member that gets no processor for over 10 s is still removed.
