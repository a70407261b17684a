# status-cancel: a canceled Status reported healthy servers as unreachable

- **Found by:** a model acting as a tester. 782 of 1,000 calls that were canceled within 1 ms succeeded with unreachable servers.
- **Cause:** A survey that its context ended counted as complete if any server had answered.
- **Fix:** Every survey fails if it was canceled, or expired before a silent server had 200 ms.
- **Test:** `TestInterruptedStatusFailsInsteadOfReportingUnreachableServers`.
