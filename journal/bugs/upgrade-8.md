# upgrade-8: Old releases opened a directory with bundles as if it had no history

- **Found** by a model acting as a tester. After a downgrade, a rebuild reset the chain to epoch 1.
- **Cause.** Bundling did not raise the version of the identity files.
- **Fix.** They get version 3 before the first bundle, and at start-up if one exists. The rebuild also refuses old servers (upgrade-7).
- **Test.** TestIdentityHasVersion3BeforeTheFirstBundle and its mutant, TestExistingBundleRaisesTheIdentityAtStartUp.
  upgrade_downgrade_ignores_bundles passes.
- **Cost.** A server with over 320 epochs cannot return to 40110fd or earlier.
