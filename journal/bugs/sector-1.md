# sector-1: an attempt at history-1 removed healthy members

The change was never merged. [history-1](history-1.md) has the find and its figures.
