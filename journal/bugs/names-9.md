# names-9: the middle member omitted a write from the usage

- **Found by** a model acting as a tester. With 5% packet loss, 10 of 721 responses lacked an acknowledged write.
- **Cause.** A member counted up to its own watermark, which can be behind the head's.
- **Fix.** Other members than head and tail refuse unless their watermark covers what they had synced at the request. The client asks the next server.
- **Test.** `TestUsageIsRefusedByAMemberThatLacksTheWatermark`.
- **Cost.** At times one more request to a busy chain.
