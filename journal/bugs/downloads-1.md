# downloads-1: on very slow links, downloads remove the head (open)

- **Found by:** a model, acting as a tester.
- **How it showed:** On equal links of 10 Mbit/s, keyed appends used 60% of each. Eight downloads through the head caused 3 to 6 epochs in 50 s, and 2 to 4 failed appends. At 16 and 50 Mbit/s no epoch changed.
- **Cause, by reading:** The readers' pacing never goes below 1 MB/s, which is 80% of such a link.
- **Fix:** None was tried. The script is `downloads_remove_head_on_slow_links`.
