# flagless_call_from_reserved_port_is_reversed

**Found by:** a model mending [the rule for reserved ports](call_to_port_888_holds_up_follower.md).

**How it showed:** A UDP call from port 800 to a lock manager on port 35000 was stored from the server to port 800. So was TCP in a log with no flags.

**Cause:** Only a SYN made a record's start believable, since either end may speak first in the middle of a long flow.

**Fix:** With no flags the starts decide too, if neither record seems cut by an active timeout, and the later begins less than a second after the other. An answer comes that promptly. Such a row waits 5 s of the log's time for its opposite. One of over eight packets *to* a reserved port does not, so that a session with such a service holds up no follower.

**What cannot be told:** an unanswered call equals a reply whose request took another route, and equal starts show nothing. There, and for a long answer above its request, the lower port is the server's.

**Test:** `test_a_call_with_no_flags_is_told_by_its_prompt_answer` in `tests/exporters/test_exporter_records.py`.
