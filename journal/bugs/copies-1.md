# copies-1: a surge beside full chains stored 2% of the appends twice

- **Found by:** `chainstore scenario surge links-300-full` at 25c85664, in 4 of 4 runs. On an idle machine it had 2.0% of copies without a receipt, and 2f5e6884 had 0.037%. The target is 1%.
- **Cause:** A window grew with the wait of its oldest write. In an overload, sent appends therefore expired, and were stored anyway. A model found that by removing each rule in turn.
- **Fix:** That growth is deleted. The scenario had 2.2% before and 0.017% after, once each.
- **Test:** The scenario.
- **Cost:** The growth served [the order of a backlog](../backlog-order.md) at a disk's limit.
