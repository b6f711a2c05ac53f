# first_row_is_glued_to_another_file

**Found by:** a tester of 0.8.0's clients.

**How it showed:** five daily exports of a firewall, each with no line ending after its last row, gave 96 of 100 rows with exit 0.

**Cause:** two lines counted as one that rotation had split whenever they could be read together. That is sound for a table, whose width would double. A message's parser ignores what follows its fields, so two whole messages pass for the first.

**Fix:** lines under no header are not joined if each is a whole message: it has a syslog time and more than a host and a program after it, or else it reads as a flow by itself. The words after the time are needed because a relay's header may stand before the device's own, and a split between the two must still be joined.

At first a line with a time was judged by its words alone, which missed pfSense with no host name (`pfsense_first_row_is_still_glued`, from a tester of the fix).

**Test:** `test_a_rotation_at_any_byte_and_a_missing_last_line_ending_lose_no_row` draws 40 cuts in each format, so it checks both directions. It fails on 0.8.0 for ASA and CEF.

**Cost:** a file that 0.8.0 has sent with a joined line no longer matches its cursor. `ingest` refuses it, names the row that was lost, and sends nothing twice, as a test with the real 0.8.0 shows. The changelog has the step.
