# Reads from other origins

## Problem

igv.js and Neuroglancer run in a page of another origin, so the browser withheld every response from them.

## Design

`--cors-origin` applies to HTTP and S3 alike, through `github.com/jub0bs/cors`, which validates the origins and builds the headers.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where | S3's `PutBucketCors` would need replicated state, and would not cover HTTP | A server flag |
| Credentials | `Access-Control-Allow-Credentials` would lend a page the Basic password that its user has typed for the status page, which may be an admin's | The page sends its own token, or uses a presigned URL |
| Writes | A write is permanent, and no viewer needs one | GET and HEAD. A POST needs no permission in a preflight, so the existing origin check refuses it |
| `*` | Without tokens, every website could read a cluster on its visitor's network | Only with tokens |
| A preflight's connection | The library's middleware would keep it, so a caller without a token could hold a descriptor for ever. Always closing it costs Neuroglancer a TLS handshake for each chunk, since preflights are cached by URL | It stays open if it carried an authorized request in the last 2 minutes |

Errors have the headers too: a viewer takes 404 for an empty chunk, and must be able to tell it from 503.

`test/browser` sends these requests from Chromium. igv.js and Neuroglancer themselves were not run.
