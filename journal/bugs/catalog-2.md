# catalog-2: an update of Pebble would have upgraded every catalog irreversibly

- **Found by:** a model reading 2f5e6884. No release showed it, because all use Pebble 2.1.7.
- **Cause:** The catalog opened with `FormatNewest`. Pebble raises a database to the version in its options, and an older Pebble then refuses it, so a rollback would rebuild every catalog.
- **Fix:** The version is pinned to `FormatValueSeparation`, 24, which every release has written.
- **Test:** `TestFormatIsThatOfEveryRelease` reads the version from a new catalog. With today's Pebble it passes without the fix too, since 24 is the newest. It fails for any other version.
