# flow_begins_a_century_after_its_arrival

Found by a model that tested 0.8.0. goflow2's flows from yaf were stored in 2128.

- **Cause.** A start was checked against its arrival only for a wrap of 49.7 days.
- **Fix.** One that lies over two days after its arrival takes that time.
- **Test.** `test_a_flow_begins_no_later_than_its_record_came`.
