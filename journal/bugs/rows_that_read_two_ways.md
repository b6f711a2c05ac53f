# rows_that_read_two_ways

**Found by:** models reading the code of `ingest`.

Each of these rows means one thing to some writers and another to others. A fix for each was tried, did more harm, and was undone.

| Row | It is read as | What was tried | How that failed |
|---|---|---|---|
| JSON with `"count": null` | Unset: left out, and counted in the summary | A count of 1 | [Logs that 0.4.0 had sent counted twice, or were refused](null_count_log_counts_twice_after_upgrade.md) |
| The time `1.77E9` | Exact | Rounded, unless the row above is near it | [The order of its rows decided a batch's answer](java_round_time_refuses_resend.md) |
| `#eth0` in an unused first column | A flow, as in a batch body | A comment, if the first row has `eth0` | [Sound rows vanished](hash_id_rows_vanish.md) |

The first two are choices and no bugs. The manual states them ([counts](../../docs/exporters.md#rows-that-are-left-out), [times](../../docs/batches.md#csv)), and tests hold them.

**No fix is possible for the third.** These two lines are a whole file:

    tag,src,dst,port,ts
    #ops,10.0.0.1,10.0.0.2,443,1767225600

One person has a row tagged `ops`, and commented it out. Another's tags are channels, and this one is `#ops`. The first must not be sent and the second must.

To stop with an error is no safer. It would refuse every export whose first column has `#N/A`, a colour or a ticket number, which nobody can mend at the source, and a batch body takes the same line as a row.
To comment a row out is an edit by hand, and `# ` with a blank is [never sent](hash_id_rows_vanish.md).

**How it ended:** the two histories above have the same bytes and different right answers, so this is no longer listed as a bug. The line is a row, and
[the manual](../../docs/exporters.md#where-the-bytes-do-not-tell) says so. The test that expected the other answer is gone, and `tests/exporters/test_exporters.py` holds this one.

**Reproduced** by a model writing tests of the open bugs. `ingest` stored each as a call: a row behind `#ops`, a Zeek record with only `ts`, `uid` and `id.*`, and a lone UDP reply between high ports. The first case contradicts one in `tests/exporters/test_exporters.py`, so both cannot pass.

**A limit.** All three count, since a lost call is worse than an extra one. Each has two histories with the same bytes:

| The whole log | It must count if | It must not if |
|---|---|---|
| The row behind `#ops` | That is its tag | It was commented out |
| A Zeek record with only `ts`, `uid` and `id.*` | `jq` cut it from `conn.log` | It is from `ntlm.log`, with every other field unset |
| One UDP row from port 50000 to port 50051 | It is a call that nobody answered | It is a reply whose request no log has |

**Test:** `test_a_row_that_may_be_a_call_counts` in `tests/exporters/test_exporter_fields.py`. It replaces `test_only_calls_are_stored`, which was expected to fail and wanted the opposite of `tests/exporters/test_exporters.py`.

**A fix for the reply was built, and undone.** The unanswered calls of a log's last 256 rows went on [the shelf](../forgotten-connections.md#the-shelf), for the next log to look up. 25 existing tests of `ingest` then failed, among them `ThePartsOfAJoinGiveTheEntriesThatTheyGaveAlone`, and so did the new test of two logs sent in turn. Neither was traced, so the idea is not disproved.
A reply whose request is in no log equals an unanswered call, so nothing can mend that case. The bare Zeek record equals a trimmed `conn` row, and only a stored table of every `uid` could tie it to the other log's.
