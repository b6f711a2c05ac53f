# other_flows_of_same_hour_pass_as_resend

**Found by:** a model testing the clients

**Open.** A batch's digest is a sum over its cells, taken after times are binned. So other flows that add up to the same
cells pass for a resend, get 200, and are not stored. A fix needs a second digest of the rows as sent, beside the one
that `ingest` compares. None was tried.

**Test:** Its script in `tests/known_issues/`.
