# The memory of requests

## The problem

Each kind of request had a quota for its bodies and finished replies, but none for what a handler takes while it runs. Testers found one route after another that passed the limit, so we first wrote a test of all of them.

`tests/memory/test_crowds.py` fills a node of 250 MB with 4,000 producers, sensors and known-good entries, 2,000 scans, 1,000 tokens and 20,000 networks. It sends 100 callers to each route. It reads the routes from the node, so one that it lacks fails it. A crowd may add a fifth of the limit, which is about what a full node has left. Judging the rise finds far more than judging the peak, since the node need not be full.

## What it showed

The rise of the resident size in MiB, from one run each on a busy machine. Rises of 20 to 40 also came from work that ran beside a crowd. The first column's callers each made a new connection.

| Route | Before | After | By what |
|---|---|---|---|
| `POST /v1/hosts` | 946 | 2 | Streamed |
| `GET /v1/hosts/{address}/similar` | 109 | 16 | Two at once, and not 16 |
| `POST /v1/query` | 108 | 22 | The same |
| `GET /metrics` | 63 | 1 | A kind of its own, two at once |
| `GET /v1/producers` | 57 | 4 | Streamed, three at once |
| `GET /v1/versions/{v}`, and a pin | 53, 57 | 0, 3 | All replies share one text of `covers` |
| `GET /v1/cursors` | 56 | 44, and 22 in a second run | Three at once |
| `POST /v1/decompose` | 56 | 4 | One at once, and not eight |

Only the first and the fifth had been reported.

## The design

A reply is small, or streamed (`Call::reply_with_list`), or of a kind that states what one handler takes (`working_mebibytes`). Such a kind gets as many threads as fit a twentieth of the limit, and at least two.

| Considered, and not built | Why not |
|---|---|
| Meter each handler in `operator new`, and make it wait | It may hold the node's lock, which those that it waits for need |
| Learn each route's cost from its last calls | The first crowd, and a crowd with other arguments, would not be bounded |
| One pool of working memory for all kinds | A query holds its part for 25 s, and would starve the lists |
| A lease taken in the handler, once it knows its size | Hundreds of handlers would pass one at a time, and leave their finished replies to pile up |
| Stream `covers` | Slow readers would each keep another version's text, uncounted. If it were counted, new requests could hold all threads while they wait for streams that need one |

## The cost

A node of 250 MB took 6.5 s for the 100 searches for similar hosts, against 3.2 s in which it refused 12. The queries took 3.8 s against 2.0 s, with 9 refused. A small node refuses a second decomposition. From about 5 GB on, this rule takes no threads away.

## What is left

- The figures for each kind are estimates from these replies, and nothing enforces them but the test.
- Each kind has its own twentieth, so crowds on all heavy kinds at once could pass what a full node has left. The test's mixed crowd added 44 MiB.
- The first `covers` after a start is made from a map of all producers, one request at a time. A bound token's `covers` is its own copy.
- The test has one node and an admin's token. It sends the steps of backups and the changes of members only requests that are refused.
