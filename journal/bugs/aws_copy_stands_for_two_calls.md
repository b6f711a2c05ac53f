# aws_copy_stands_for_two_calls

**Fixed. Found by** a model that compared variants of AWS's logs with 0.7.0.

A record within 60 s of another interface's, between the same ports, was dropped as its copy. Nothing noted that this interface had had its copy already, so its next call was dropped too. 0.7.0 had 5 s there, and counted most true copies twice.

Eight calls between fixed ports, seen at two interfaces, in six random orders for each of nine settings (periods of 61, 90 and 130 s, and the second interface up to 2, 20 or 50 s late):

| The rows are shuffled within | Logs | 0.7.0 gave 8 | Before the fix, 8 | 6 or 7 |
|---|---|---|---|---|
| 60 s | 54 | 18 | 50 | 4 |
| 600 s | 54 | 18 | 43 | 11 |

It needs a client that uses one source port again within about two minutes.

**The fix:** the past notes each pair of a connection and an observer whose copy has come. A further call of that observer is matched with another connection if there is one, and is otherwise unsure, since rows that are out of order may have been paired wrongly. The notes are made only for exporters with windows. A flag in the connection would not do for three interfaces. Storing every copy that is over 5 s away as unsure would add a cell for most calls inside a VPC.

**Test:** `tests/exporters/test_unsure_rows.py`.
