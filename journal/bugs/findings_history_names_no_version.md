# findings_history_names_no_version

**Found by:** a model testing histories.

**How it showed:** Two replies had no `version`.

**Cause:** The routes left it out.

**Fix:** They give it.

**Test:** `tests/findings/test_finding_rules.py`.
