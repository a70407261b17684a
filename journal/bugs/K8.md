# K8: a rollback of the registry

Partly fixed.

- **Nodes that disagree:** Each node now compares its keys with the others. It rejoins if a majority differs from it, and otherwise logs a warning.
  The test damages a database (upgrade-9.md); no test shows this with a rolled-back majority. `status` does not show a disagreement.
- **Forked epochs:** Open (record-7.md). A one-member epoch confirms reads through the registry alone, and cannot see that the registry has forgotten its successor.
