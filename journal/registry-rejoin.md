# How a registry node restarts (R16)

## Problem

Raft assumes that a member remembers its log and its votes. A node with an old copy of its disk breaks that silently: it
can elect a leader that lacks committed entries. With a live leader, etcd instead panics ("tocommit out of range"),
because the leader remembers what the member acknowledged. Nothing on a disk says whether it is the current one.

## Options

1. **Keep the member ID and hold back votes until caught up.** Needs a hook in Raft's message path, which `embed` does
   not offer, and the leader's remembered position would still cause the panic. Rejected from reading the source.
2. **Add the learner first and remove the old member last.** Shortens the interval with 2 voters, but etcd refuses two
   members with one peer URL, and it does not remove the interval. Not built.
3. **Remove, discard, add as learner, promote, whenever the others prove a quorum** (chosen). The proof is a linearizable
   read while the node's own etcd is stopped. Without a quorum a node with data resumes, so a full restart works.

The cost of 3: between removal and promotion a 3-node registry has 2 voters. In 36 consecutive restarts on a loaded machine that lasted 60 to 240 ms 28 times,
and 550 to 620 ms 8 times.

## Bootstrap

etcd's static bootstrap cannot tell a founding member that has not started yet from one that lost its disk. So the first
node creates a *one-member* registry, only when every node answers "empty", and the others use the ordinary join. A waiting
node answers on its peer address for that purpose. `--bootstrap` can then stay on the command line. A new cluster of 2
chains is ready in 0.7 to 1.3 s, and a reopened one in 1.3 to 1.9 s.

## What went wrong

- The first version promoted after etcd's `ReadyNotify`. 7 of 36 rejoins took 6.1 s instead of 0.15 s, all of it with 2
  voters. In the case that I traced the learner had received a snapshot, and its publish request only ended by its 6 s
  timeout. Promotion now waits for a local linearizable read, which is also a stricter proof than etcd's 90% rule.
  The client listener still opens 6 s late in those cases.
- The waiting listener first answered 403 to a caller without a certificate. etcd's transport reads 403 as "this member was
  removed" and stops. Found by reading the source; it now fails the handshake.
- etcd's strict reconfiguration check refuses changes for 5 s after a connection forms, so it is off.
- I expected a node that kept running to rejoin a rolled-back majority that had since committed other entries. The test
  showed no progress: the running node rejects the majority's old member ID, and the logs have diverged. That is outside
  what Raft can repair, so the test was replaced by the two cases that must recover (an old disk of a removed member, and
  of an earlier registry, in a restart of all nodes), and the docs say to rebuild.
