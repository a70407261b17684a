# admin-9: `declare-lost server` accepted running servers

- **Found by:** a model acting as a tester.
- **How it showed:** It accepted a running spare, and a member whose certificate had expired.
- **Cause:** Spares were not checked, and any failed status request counted as a stopped server.
- **Fix:** One check covers spares and members. A server also counts as running if it presents its own certificate, or answers with `unavailable` or `overloaded`.
- **Test:** `TestServerWithAnExpiredCertificateIsNotDeclaredLost`, and the case "lose running spare" of `TestPlansDescribeCopiesOrRefuse`.
- **Cost:** A spare must be stopped before it is removed.
- **Failed attempts:** None.
