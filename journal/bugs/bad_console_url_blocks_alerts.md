# bad_console_url_blocks_alerts

**How it showed:** `--console-url` with no scheme was accepted, and Alertmanager answered 422 for ever.

**Cause:** Nothing checked the flag, and whatever a receiver rejected held up all later events.

**Fix:** The console's URL, the receivers' ports and the headers are checked at the start. [A rejected event](../forwarding.md#rejected-events) no longer holds up other findings.

**Tests:** `tests/alerts/test_receivers.py`.
