# reply-5: during an upgrade from 785233b, a repeated upload got 503

- **Found by:** a model acting as a tester.
- **How it showed:** An `append` token repeated the HTTP upload of a 1 MiB object of b6cd9d4 through the only upgraded server.
- **Cause:** The gateway set the flag of [gateway-4](gateway-4.md) in each comparison, and an older head refuses it.
- **Fix:** If the head refuses the flag, the gateway repeats the comparison without it for the blobs that any caller may compare: those of an object's blob prefix, and those of at least 64 KiB.
- **Test:** `TestGatewayRepeatsVersion1ObjectWithOlderHead` in client. The script, with real 785233b servers, exits with 0.
- **Cost:** Until its head is upgraded, a forged manifest can confirm a guess of a keyed blob of 64 KiB or more without its key, as in 785233b.
- **Failed attempts:** None.
