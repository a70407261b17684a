# A second restore accepted the first site's authority

- **Found by:** a model, acting as a tester.
- **How it showed:** With the first site's deployment directory, the restore of a restored site exited with 0. It was a regression of the comparison of fingerprints.
- **Cause:** Only the fingerprints of the source generation were refused, once that site had run.
- **Fix:** Those of every generation are. The clocks still decide if the last site recorded none.
- **Test:** `TestR28SiteRefusesTheAuthorityOfAnyEarlierGeneration`.
- **Cost:** One listing per generation. A restore after a drill whose agent has run needs another rotation.
