# other_time_passes_for_resend

Found by a model testing the clients. A batch with other times under a used id got 200 and was dropped, if either batch had only times at the start of a bin.

- **Cause.** Such a batch has the rows' digest 0, which matched any digest. That was meant for a sender that bins its times in CSV and not in binary ([the earlier bug](other_flows_of_same_hour_pass_as_resend.md)).
- **Fix.** From protocol 7 the ledger notes a batch's form, in two bits above the digest. Within one form the digests must be equal. A collector that has lost its count does not change its form, and a sender that bins in one form still gets 200.
- **Rejected.** A digest for every batch would give that sender 409 for a true resend, which invites a double count.
- **Test.** `tests/ingest/test_binned_resends.py`. It takes over from one line of `test_ledger.py`, which demanded 200 for a binned resend in the same form, and so demanded this bug.
