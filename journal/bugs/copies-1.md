# copies-1: a surge beside full chains stores 2% of the appends twice (open)

- **Found by:** `chainstore scenario surge links-300-full` at 25c85664, in 4 of 4 runs. On an idle machine it had 2.0% of copies without a receipt, and 2f5e6884 had 0.037%. The target is 1%.
- **Cause:** Not traced.
- **Cost:** The space and bandwidth of those copies. No append failed.
