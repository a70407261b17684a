# names-6: `/v1/usage` omitted acknowledged writes

- **Found by** a model acting as a tester. While another caller polled, 5 to 8 of 100 responses lacked a write.
- **Cause.** A request joined a survey that had started before it.
- **Fix.** Requests share only a survey that has not started.
- **Test.** `TestSharedUsageSurveyIncludesEveryEarlierWrite`.
- **Cost.** A request can wait for two surveys.
