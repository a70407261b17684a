# A bucket with Object Lock refused every upload

- **Found by:** a model, acting as a tester.
- **How it showed:** Behind a proxy that emulates the rule, `mirror enable` exited with `unavailable`.
- **Cause:** Such a bucket requires a checksum header, and uploads had none.
- **Fix:** Each object and part has a `Content-MD5`.
- **Test:** `TestS3SendsTheChecksumThatObjectLockNeeds`.
- **Cost:** One MD5 of every uploaded byte, for a bucket only.
