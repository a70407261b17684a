# gateway-11: samtools exits with 0 although S3 refused its output

- **Found by** a model acting as a tester: without TLS, a second `samtools view -o` to one key exited with 0, and so did one during an outage.
- **Cause.** By the tester's analysis, htslib 1.16 reports a failed close only if `errno` is set, and an HTTP error on a connection that stays open sets none.
- **Fix.** An error in a request of a multipart upload closes the connection, and so does a response that is still undecided after 2 s. htslib's
  abort request must then connect again, which sets `errno`.
- **Tests.** `TestOpenCluster/EarlyRefusal` in test/s3, and the samtools step of test/tools that writes other bytes. The script exits with 0.
- **Cost.** One new connection after each such response.
