# An Amazon endpoint's requests went to us-east-1

- **Found by:** a model, acting as a tester.
- **How it showed:** By reading the S3 library: with `--s3-endpoint https://s3.eu-west-1.amazonaws.com` and no `--s3-region`, every request was addressed to us-east-1. Amazon itself was not contacted.
- **Cause:** The library replaces an Amazon host by the dual-stack host of the region, and the flag's default was us-east-1.
- **Fix:** The region defaults to the endpoint's, a contradicting one is refused, and the dual-stack host is used only if named. The same reading found three results that R35 forbids or misreports: an ignored `Range` header looked like damage, and an archived object and a skewed clock like refused credentials.
- **Test:** `TestS3AddressesTheRegionOfAnAmazonEndpoint`, `TestS3RefusesAResponseThatIgnoresTheRange`, `TestS3NamesTheCauseOfARefusal`.
- **Cost:** A host with only IPv6 must name the dual-stack endpoint. A region that the library does not know still goes to us-east-1, and fails there.
