# aws_copy_stands_for_two_calls

**Open. Found by** a model that compared variants of AWS's logs with 0.7.0.

A record within 60 s of another interface's, between the same ports, is dropped as its copy. Nothing notes that this interface has had its copy already, so its next call is dropped too. 0.7.0 had 5 s there, and counted most true copies twice.

Eight calls between fixed ports, seen at two interfaces, in six random orders for each of nine settings (periods of 61, 90 and 130 s, and the second interface up to 2, 20 or 50 s late):

| The rows are shuffled within | Logs | 0.7.0 gave 8 | Now 8 | Now 6 or 7 |
|---|---|---|---|---|
| 60 s | 54 | 18 | 50 | 4 |
| 600 s | 54 | 18 | 43 | 11 |

It needs a client that uses one source port again within about two minutes.

**Not built:** keep, for each connection, the observers whose copy has come. A connection holds one observer, and logs hand that on in their cursors. Storing every copy that is over 5 s away as unsure would be safe, but would add a cell for most calls inside a VPC.

**Test:** `tests/known_issues/test_exporters_copies.py`.
