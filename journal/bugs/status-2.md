# status-2: `status` promised appends without a registry quorum

- **Found by** a model acting as a tester. It said "appends and reads continue" beside a chain that had stopped after a restart.
- **Cause.** The text was unconditional.
- **Fix.** It states the condition: a chain works until a member fails or restarts. The stopped chain has its own problem line.
- **Test.** `TestLostQuorumPromisesNoAppends` in internal/monitoring/health.
- **Cost.** None.
- **Failed attempts.** None.
