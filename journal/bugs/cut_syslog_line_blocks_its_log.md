# cut_syslog_line_blocks_its_log

**Found by:** a tester of 0.8.0's clients, with `cut_syslog_line_counts_rows_twice`.

**How it showed:** a copy of a live firewall log ended inside a line, behind its ports. That row was sent. Once the log had grown, every run refused all of it as an edited copy: 51 of 200 rows. With the cut in the first three lines the grown log passed for a new one, and 200 rows counted 203. Under three random cuts, about half of FortiGate's logs went wrong.

**Cause:** a cursor allows for a cut in the last field only, since a table's row is unreadable without its other fields. A firewall's message is readable, or at least recorded as broken, wherever it is cut.

| Option | Outcome |
|---|---|
| Store the cut line's length, and match a prefix | Not built. Every record would have to keep its text, and a cut in the first line changes the key under which the cursor is found. The row may also be wrong, if the cut took its flags |
| Hold back every message with no line ending | Not built. Exports that are joined by line endings would always lack their last row |
| Hold it back if it is readable, and the parser ignores its tail | Tried. Both scripts still failed, and so did the random cuts that fall before the port, since a broken line is recorded too |
| Hold it back if the like messages above it all have more fields | Kept, since it also keeps a cut port or flag from being stored. Alone it was not enough: a tester of the fix blocked a log whose lines have two shapes in 6 of 70 cuts, and one that ends in free text in 8 of 24 (`cut_line_of_a_mixed_log_blocks_it`) |
| **Let the cursor vouch for all but that line** | Kept. An unended message goes into the cursor's hash as a constant, so any record may later stand in its place. It needs no text and no new field |

Messages are alike if they have the same keys, or with no keys the same fields but for their digits.

**Test:** `test_copies_of_a_growing_log_may_end_at_any_byte`, in five formats and with lines of three shapes.

**The first line:** a copy that ended inside a log's very first line still counted that row twice, since a cursor is found by its first row. A file's only message is now held back until it has a line ending (`test_a_copy_may_end_in_the_first_line`). Storing it as unsure was not chosen, since that row would stay beside the right one for ever. A pipe's is sent, since it cannot come again.
