# gateway-13: 16 XML bodies of 4 MB take 1 GB and 27 s

- **Found by** a model acting as a tester, with a million empty elements in each completion.
- **Cause.** A document was charged by its bytes, but decoding takes memory for each element.
- **Fix.** Before decoding, the gateway counts tags and attributes, refuses more than 200,000, and charges 128 bytes for each. That figure is an estimate.
- **Test.** `TestOpenCluster/DenseDocument` in test/s3. The script exits with 0.
- **Cost.** A completion of 10,000 parts is charged 8 to 13 MB more.
