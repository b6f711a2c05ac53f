# like_ports_in_two_partitions_are_lost

**Fixed. Found by** a tester of the fix for [routers in different partitions](../routers-in-different-partitions.md). 0.8.0 does not have it.

Two routers reported both directions of calls between ports of one class. Up to all calls vanished. Each direction was judged by itself, so one partition left the connection out for the other's request, and the other for the first one's reply. Also, a request passed for a reply if the other router's clock was behind.

**The fix** has two parts. The router with the first record of either direction never leaves a record out: at most it is unsure. And if a router has both directions, its own clock tells which is the reply. With equal starts, the ports tell, or else the first message of any router.

300 calls with clocks 50 ms apart, whose four records come in any order. Half of the replies have their request's start:

| | Calls that count once | Twice | Unsure entries | Any lost |
|---|---|---|---|---|
| Before | 282 | 0 | 74 | Yes |
| The first part | 216 | 35 | 303 | No |
| And its own clock, with no rule for equal starts | 246 | 54 | 40 | No |
| Both parts | 300 | 0 | 40 | No |

Random pollers then showed one more loss, in one seed of 90. A reply that was left out as a copy took its router's next two requests with it, as its opposites. So between like ports, a record is left out only if the ports or its own router's answer show it to be the request, and if the first record cannot pass for a reply. Other copies are unsure. That is the cost: like ports with no reply give an unsure entry for each further router.

**Tests:** `test_no_call_between_like_ports_is_lost` and `test_any_routers_store_no_less_than_one_of_them_alone` in `tests/kafka/test_kafka_routers.py`.
