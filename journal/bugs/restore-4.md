# restore-4: a pack that was copied into a running server was ignored until a restart

- **Found by:** a model acting as a tester, once, on 2f5e6884.
- **How it showed:** A pack was lost and the catalog rebuilt. After the pack was copied back, `verify` still reported its range as lost.
- **Cause:** Only recovery adopts a file that the catalog does not name.
- **Fix:** `verify` first repeats recovery on the usable disks, and then reads what that has adopted. It takes a log's lock only if a file can fill a gap.
- **Test:** `TestVerifyAdoptsAPackThatIsCopiedIntoARunningServer` fails without the fix.
