# gateway-10: `aws s3 cp` exits with 0 after an aborted 200 response

- **Found by** a model acting as a tester: with one chain down, a copy exited with 0, printed nothing and stored nothing.
- **Cause.** A slow copy or completion sent 200 after 2 s, and reported a later failure by aborting the connection. aws-cli 2.34.24 loses a
  `ConnectionClosedError`, because its failure callback raises on `response=None`.
- **Fix.** The response ends in an `<Error>` document, as in S3. A refusal for overload now also reads the request's body, so that it is no reset.
- **The document has an empty `LastModified`.** minio-go 7.4.1 decodes any root element of a copy's response as the result, so a plain `<Error>`
  would have moved the false success to that client (`api-copy-object.go`). The empty time makes its decoder fail.
- **Test.** `TestUploadSurvivesItsServerAndOutageIsNotAbsence` in test/s3. It expected the abort, and now expects the document, and an error from minio-go.
  The script exits with 0. test/tools checks that each tool fails on an imitation of the document in a completion. With a chain down, real copies by boto3, s3fs,
  pyarrow and rclone failed with its message.
- **Cost.** A response that took over 2 s closes its connection (see gateway-11). botocore retries a late refusal as it does a 500.
- **Remains.** The CLI's fault also shows when the server process dies or the network drops all three attempts. No answer of a server can change that.
- **Why no fix is possible here.** Beginning the response later does not help. `gateway_aws_copy_without_response_exits_0.py` drops each connection before any byte
  of a response, and aws-cli 2.34.24 still exits with 0. The gateway receives nothing in that run, so none of its behaviour takes part.
- **Downloads.** A model acting as a tester showed the same for `aws s3 cp` and `aws s3 sync` from the store, behind a proxy that closes each connection (bucket-4).
- **Safe default.** The manual recommends `chainstore` or rclone for uploads and downloads.
