# K17: an `append` token can confirm a guess, and a server that is cut off accepts a revoked token

- **Found by:** an earlier round, which documented it in docs/security.md.
- **How it showed:** `put` of a guess exits with 0 for the stored bytes and with 5 for others.
- **Cause:** Both follow from other promises. A repeated `put` or keyed append must succeed for the same bytes and fail for others, with an `append` token too, and that answer is the confirmation. A receipt must hold the checksum, which reveals up to 8 bytes. A server that is cut off cannot tell a revocation that it has missed from an outage of the registry.
- **Fix:** None is possible within those promises. One answer for both contents would either report other bytes as saved, or fail every resumed upload. Binding a repeat to the first token would break a retry from another client or after a renewal. Refusing tokens without recent contact would end all service during an outage of the registry, which must not stop reads and appends. Separate scopes prevent the guess, and a token's expiry bounds the other case.
- **Safe defaults:** An `append` token needs a scope or `--all-names`. `revoke` used to ignore a silent server and exit with 0; it now fails and names it. The guess within a scope is a documented limit.
- **Test:** `TestRevocationFailsWhileAServerIsSilent`.
- **Cost:** Scripts that create unscoped `append` tokens need the option.
- **Failed attempts:** None was built.
