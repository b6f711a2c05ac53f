# files_are_read_right, K11 and K12

**Found by:** a model testing files as people bring them. It made 19 inputs, most of which lost or misread rows with exit 0.

**Test:** `tests/exporters/test_exporters.py`. 33 of its first 37 cases fail on 0.4.0, and the other four guard against going too far.

| Input | Cause | Fix |
|---|---|---|
| JSON with spaces, after a cut line or a prefix | Split at spaces, each line named all the columns, and so was a header | A line with `":` or an address is no header. With a prefix on every line the file is refused for that |
| `open_conn.log` | Only `conn_long` was known to repeat connections | One test for both, by path and by file name |
| A Zeek JSON row with all of its own fields unset | It had no column that `conn` lacks | A row of `conn` always has `proto`. A row with no `id.orig_p` is still taken, since a person has picked those columns |
| nfdump with no start time | No stand-in, and 1970 is a valid year | Any number of stand-ins, in turn. With none left the row is broken |
| K11, a UDP scan from port 53 | Only the ports told a reply | Datagrams with no payload are requests |
| K12, `%H` with `%p` | Abseil ignores `%p` there, and the probe at 17:00 came back right | The format is tried with `%I` first |
| `1.76723e+09` | Only Excel's capital E was known | A time with an exponent needs nine digits, in any spelling |
| `timestamp` beside `@timestamp` | Names match without punctuation | For `--column`, the exact spelling wins |
| Only ICMP rows can be read; no source port | A row that is left out passed for a good one | A file with broken rows and no flow is refused |
| TCP flags as an array | Only the `[` was kept | The array's text is the value |
| SiLK with empty `initialFlags` | It hid `flags` | The first packet's flags are a role of their own, since SYN with ACK means a reply only there |
| AWS with few columns | Too few marks | More marks, and AWS's own spelling of the five main columns. Matching those without regard to punctuation would have made every `src_addr,dst_addr,...,start` table one-way |
| nProbe's 0.0.0.0 | An unset stand-in was taken | It is passed over, and the other end tells the family |
| A brace in a string | Braces were counted | Strings are skipped |
| Suricata's RSVP | Its `proto` was allowed to name an application | It names only IP protocols |
| A printed array of unknown names | The joined row's fault was dropped | It is reported |
| Matrix Market | The banner was a comment, and the sizes an entry | The sizes are read, and bound the indexes. Symmetric and pattern files are refused |

**AWS Transit Gateway.** I found no real row with flags, so it is unsettled whether a client's row can have both SYN and
ACK. The fix is right either way: in those logs, and in any row that reports PSH, the pair no longer marks a reply, and the
ports decide.

**What is left of K11.** A datagram with a payload from port 53, whose request is not in the log, is the same row as a true
answer whose request was sampled out or lies in the file before. Sending those would make every name server a scanner.

**Cost.** A time such as `1.7672256e+09` is refused even where it is exact. A test of nfdump's newer header used dates in 1970,
and now uses 2026.
