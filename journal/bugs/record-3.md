# record-3: A one-way cut of one server stopped its chain

Found by a model acting as a tester. The head could answer connections but open none. No epoch followed in 45 s.

**Cause.** Only a server that saw a member fail would remove it, and that server could not reach the registry.

**Fix.** A member's heartbeat carries its required reason (`change_reason`), even if it cannot propose. Another member proposes after 1 s,
and any server with a linked peer after 2.5 s. Only members' observations count, so outsiders do not evict each other. A member that lacks a
link and does not adopt its epoch is removed after 5 s.

**Test.** `TestP5MemberThatReachesNobodyIsRemoved`. `TestTwoLinkedServersWithTheRegistryRecoverFromEveryState` runs three real monitors from
every combination of role (outside, serving, restarted, sealed), drain, registry access and link fault of one server.
`TestNoPatternOfLinksCausesEndlessEpochs` covers all 729 patterns of links. `-exhaustive` widens both. The script's append succeeded after
6.2 s.

**Cost.** P5's budget grows from 14.3 to 14.5 s. `status` still says `healthy` during the seconds before the new epoch.

**Failed attempt.** The enumeration refuted the first version: a cut member formed a one-member epoch just before the takeover, which
restarted the timer, so no epoch worked after 10.5 s. A one-member epoch now keeps the timer running.
