# Reading rows: what they mean, and how fast

## The problem

Small files in the forms of real exporters showed that 0.3.0 lost rows, counted them twice or misread them, mostly with exit
code 0. They came from four causes:

- Knowledge of exporters was scattered, and only nfdump was known to log replies.
- A Zeek log was judged as a whole, by its name or by any one row.
- A time was believed if it parsed.
- CSV was split and its values were read in two places, which disagreed.

## Decisions

**One table of exporters**, matched by column names. An entry gives names for the roles, how to read a column that holds the kind
of a row, and whether replies have rows. The names for AWS, goflow2 and nProbe were checked against parts of their documentation, and those
for nfdump and pmacct against the code that prints them. Those for SiLK, Suricata and Akvorado rest mostly on sample files, and
nProbe's times and numbered members were not checked. No
exporter was run. One mechanism, a stand-in column for an unset value, serves nProbe's two address families and goflow2's missing start.

**Each row is judged by what it holds.** The first idea was to demand `conn_state` of a Zeek row. That would lose logs which were cut
down to a few columns, so a row with no column foreign to `conn` also counts. Names are left for two things that content cannot
tell. `conn_long` as JSON has exactly the columns of `conn`. And `stderr.log` is no log at all, so its name excuses its being unreadable.
A named file is no longer an exception, since `logs/*` names them all.

**A time format is tested by a round trip** of one known time, which replaces a list of bad fields. It finds a missing year or date,
`%j`, `%V`, and `%I` without `%p`.

**A number is read under both decimal marks**, and refused only if both readings are valid and differ. So the port `443.000` is 443,
and `8.000` between semicolons is refused.

**One reader, but two contracts.** The first version made a body accept exactly what a log does. Two tests failed, and both were right: 0.3.0
promises that a body refuses milliseconds, and takes any second up to the year 9999. So a body's unit stays fixed. A body also still ignores
`proto`, since leaving rows out of an acknowledged batch would be a loss. Splitting and every value's reading are shared.

**A reply that is logged first, between two high ports,** cannot be told from the rows before it. These were weighed on paper:

| Option | Why not |
|---|---|
| The lower port is the server's | Wrong for gRPC's 50051 against most clients. |
| Remember which hosts serve which ports | The first pair is still a guess, and a scan would teach it every port. |
| Hold only the doubtful row, and let others pass | A log that ended earlier gave its entries in another order, so a rerun would not match the receipts. |
| **Hold it for 256 rows, with all behind it** | Chosen. The order is that of the file. |

One case remains. If a run ends between such a reply and its request, the reply is sent, and a later run on the grown log no longer
matches that batch.

Ten sample files were rewritten in about 450 ways, as spreadsheets and editors would. That found one more silent fault: a damaged
protocol, such as `TCP.`, passed for one without ports. It is now a broken row. Of 65 rewritings of a CSV file, a body and
`ingest --strict` never gave different entries. Only the body refused three: an empty file, comment rows, and milliseconds.

## Speed

`build/format_speed` on the files of `bench/format_samples.py`, in nanoseconds a row. Each line adds one change to the line above.
Each figure is the best of 45 runs on a machine with a load average of about 40 on 32 cores. Single runs differed by up to twice,
so a change of under 10% means nothing. For 0.3.0 the same program was linked to that release's libraries.

| | Body, stream | Body, IPv4 | Zeek TSV | nfdump CSV | Zeek JSON | Suricata |
|---|---|---|---|---|---|---|
| 0.3.0 | 158 | 113 | 169 | 319 | 626 | 883 |
| With the fixes above | 209 | 154 | 267 | 398 | 696 | 936 |
| Split 16 bytes at a time, and trim only rows that have blanks | 139 | 105 | 166 | 396 | 678 | 959 |
| IPv4 with no branch on an octet's length | 127 | 105 | 161 | 390 | 652 | 896 |
| Digits eight at a time, before any other spelling | 106 | 84 | 143 | 405 | 610 | 951 |
| ISO times without Abseil's parser | 108 | 86 | 145 | 180 | 641 | 474 |
| Protocols and flags without copies | 106 | 84 | 129 | 144 | 595 | 431 |
| JSON on demand, with a tree of shapes | 107 | 85 | 130 | 144 | 291 | 316 |
| Keys stay in registers | 92 | 70 | 125 | 143 | 289 | 312 |
| **Times as fast as 0.3.0** | **1.7** | **1.6** | **1.4** | **2.2** | **2.2** | **2.8** |
| The limit, estimated below | 30 | 20 | 25 | 30 | 80 | 70 |

The branch-free address was expected to gain the most. It gained 9% on the stream's scattered addresses, and nothing on the real
capture, whose addresses repeat enough to be predicted. The profile then showed a quarter of a body's time in three small functions
that only copied a key: it was stored in halves and loaded whole, which stalls.

**The roofline.** Memory is no limit: at 19 GB/s a row of 50 bytes takes 3 ns, and its entry of 72 bytes 4. Instructions are. With a
byte shuffle for each address and 64-byte blocks, a row needs about 4 ns to split, 3 for each address, and 2 for each number. IPv6 goes
through `inet_pton`, at a measured 10 ns for the average row of the stream. For JSON, simdjson's first stage alone takes a measured 35 ns of
a Zeek row, and 20 members need about 1.5 ns each.

So the parsers end 3 to 5 times above these estimates. What is left in a body is addresses (39%) and splitting (19%). In JSON it is
the walk over members (36%), and the copy into a padded buffer (8%). The next step would need code for each instruction set, and input that is
padded. It was not taken, since one core now parses the full feed of 1.5 million rows/s twice over in the slowest format.

**The table times the parsers alone.** A whole `ingest --dry-run` of 1.06 million rows, which also reads, hashes and prints them on
several threads, used no less processor time than 0.3.0's one thread: 0.79 s against 0.59 for Zeek TSV, and 1.42 against 1.40 for JSON,
at a load average of 50. The same rows as 720 logs joined together took 2.45 s against 0.55. Part of that was the new table of exporters, whose
lists were searched and copied at every header. Hashing the names brought it to 1.71 s. Much of the rest seems to be blocks that were parsed
ahead and are parsed again after each header.

## The speed of each format

On one core of an idle AMD EPYC virtual machine, the best of 15 runs over 100,000 rows. The logs hold the connections of a
real capture. Reading the file and sending are not included. A faster machine has given up to twice these rates.

```console
$ python3 bench/format_samples.py ZEEK_FOLDER samples && build/format_speed samples/*
```

| | Bytes a row | Million rows/s |
|---|---|---|
| A CSV body of the standard stream, with IPv6 in a fifth of its rows | 50 | 7.8 |
| A CSV body with only IPv4 | 51 | 10.2 |
| Zeek TSV | 137 | 4.8 |
| nfdump CSV | 77 | 4.2 |
| Zeek JSON | 390 | 1.6 |
| Suricata's EVE | 305 | 1.7 |

A binary body takes 40 bytes an entry, or 16 with only IPv4, and decodes at 210 million entries/s (`build/generator_speed`).
