# reports

**Found by:** a model that wrote logs in the shapes of public bug reports. The tests are in `tests/exporters/test_syslog.py`.

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| With `--year 2025`, January after December was stored a year early | Every date took the year | It is the year of a log's first flow, and later dates go on from there. One that would lie in the future is broken | Each file starts from that year again |
| ASA's 710005 was left out | See [the denials](asa_denials_106010_are_left_out.md) | | |
| A flow with `TimeFlowStartMs` went to the hour of its arrival | The name was unknown | It is known | None |
| `1.7672e9` went to another hour | Only a signed exponent showed rounding | `ingest` also calls such a time broken if it has a small `e` and up to six digits. Java's exact times have a capital | A program that prints exact times so loses one second in 10,000, with a report, unless `--column ts=` is given |
| A Transit Gateway's row in a VPC log was called broken, with exit 0 | A table has one layout | Either kind of AWS's default record is kept aside, and read at the file's end as a log of its own | Up to 256 MiB are held, and a follower sends them only at rotation |
| An ASA's interface with a colon was refused | The address was sought behind the first colon only | It is sought behind each. An interface named `dc` no longer joins an IPv6 address | None |
| pf's hop-by-hop options were broken rows | They stand where ports would | They are portless | None |

**Not built:** to read a gateway's rows in their place. A cluster knows a log by its records, and 0.6.0 did not count these lines. So a mixed log that it had sent would have been refused, or sent again.
