# downgrade-2: v0.5 started on a waiver that it does not know

- **Found by:** a model acting as a tester.
- **How it showed:** After `declare-lost range --waive-proof` and a downgrade, the chain refused every new name, key and listing, and `status` called it healthy.
- **Cause:** A waiver is a field of a projection, which v0.5 ignores. The command checked only the servers that ran then.
- **Fix:** The command raises the map to format 4, on which v0.5 refuses to start. That replaced the command's own check of the servers.
- **Test:** `TestOnlyAWaiverExcludesTheServersThatWouldIgnoreIt`. In the script `operate_downgrade_after_waiver_refuses_new_names`, v0.5 refuses to start.
- **Cost:** In a cluster that has not run `finish-upgrade`, a waiver needs an answer from every server and spare, as that command does. v0.6 reads the format.
