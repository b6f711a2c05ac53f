# partitions_drop_each_others_calls

**Fixed. Found by** a tester of the fix for [routers in different partitions](../routers-in-different-partitions.md). 0.8.0 does not have it.

A poller with a fixed source port called every 4 s through two routers. 66 of 100 calls were stored, and none was unsure. Any earlier record within 5 s passed for the original, also the other router's record of the call before, which was itself left out or had had its copy.

**The fix:** the table keeps every router's records. A record is tied to an earlier one only if each has the other's nearest start. Ties lead back to a first record, which is never left out as a copy. A record is left out only if it is its router's first to be tied to that one. A second is unsure, and so is one with no tie beside a record that lacks a copy. Ties rest on starts and not on verdicts, so a consumer needs only 15 s of neighbours. Pairing greedily in order of arrival was not built, since each verdict would rest on the whole history, which consumers do not share.

| Period | Clocks apart | Of 100 calls, before | Now |
|---|---|---|---|
| 4 s | 0 | 66 | 100 |
| 1 s | 0 | 89 | 100 |
| 4 s | 2 s | 96 | 101 |
| 1 s | 3.3 s | 100 | 103 |
| 0.3 s | 0.1 s | 96 | 64, and 58 unsure |
| 0.02 s | 0 | 100 | 200 |

The last rows were the cost. From 32 records of a router in 5 s between two ports, nothing is paired. They counted unless their router had had a sure copy, and so did the other doubtful ones. Now a doubt that rests on another partition's record always makes a row unsure, and only a full table or an unreadable partition needs a router that has had copies. Each router also has slots of its own, since a late one pushed out all of the other's records and then saw no rival (`test_very_fast_calls_between_fixed_ports_count_once`). Such calls are then unsure at both routers. Letting one partition count was not built: a record at the edge of the crowd may have counted by pairing.

**Tests:** `test_a_poller_with_a_fixed_port_loses_no_call` and `test_any_routers_store_no_less_than_one_of_them_alone` in `tests/kafka/test_kafka_routers.py`. The second passed with 72 seeds.
