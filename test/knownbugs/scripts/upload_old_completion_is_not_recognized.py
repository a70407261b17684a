"""A conditional S3 completion that a server of 785233b has executed gets 412 if it is repeated after the upgrade.

--control starts with this release.
"""
import http.client, os, re, sys

import harness

with harness.Cluster(14320, "--chains", "1", "--s3", binary=harness.BINARY if "--control" in sys.argv else os.environ["CHAINSTORE_785233B"]) as cluster:

    def send_request(method: str, query: str, body: str = "", headers: dict[str, str] | None = None) -> http.client.HTTPResponse:
        connection = http.client.HTTPConnection(cluster.nodes["server-0"]["s3_address"], timeout=40)
        connection.request(method, "/lab/reads?" + query, body, headers or {})
        return connection.getresponse()

    query = "uploadId=" + re.search(r"<UploadId>(\w+)", send_request("POST", "uploads").read().decode())[1]
    tag = send_request("PUT", query + "&partNumber=1", "ACGT").getheader("ETag")
    document = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{tag}</ETag></Part></CompleteMultipartUpload>"
    assert b"CompleteMultipartUploadResult" in send_request("POST", query, document, {"If-None-Match": "*"}).read()
    cluster.stop_cluster()
    cluster.binary = harness.BINARY
    cluster.start_cluster()
    status = send_request("POST", query, document, {"If-None-Match": "*"}).status
    print(f"expected 200, got {status}")
    assert status in (200, 412)
    sys.exit(int(status == 412))
