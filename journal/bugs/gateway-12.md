# gateway-12: a large upload of other bytes to an existing key exits with 0

- **Found by** a model acting as a tester: `aws s3 cp` of 1,000 MiB over an object of the same size exited with 0, without any fault.
- **Cause.** The completion compared only after hashing all parts, when it had sent 200, and then aborted the connection (gateway-10).
- **Fix.** It first combines the CRCs in the parts' pointers, which reads no content, and answers 403 if the result differs. Any later
  failure, such as an equal CRC with another SHA-256, `BadDigest` or a lost race, is the error document of gateway-10.
- **Tests.** `TestOpenCluster/EarlyRefusal` in test/s3, and `TestCombineEqualsChecksumOfConcatenation`. The script exits with 0.
- **Cost.** One more read of the parts' index blobs, only if the key exists.
