# second_record_turns_a_call_round

Found by a model that tested 0.8.0. Between like ports, a call with two records above its reply was stored from the server.

- **Cause.** The reply's start was compared with that of the client's last record.
- **Fix.** It is compared with the first one's. The connection keeps that only in whole seconds, so the waiting flow has it exactly.
- **Test.** `test_a_call_between_like_ports_may_have_two_records_above_its_reply`.
