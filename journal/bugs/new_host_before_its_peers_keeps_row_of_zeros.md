# new_host_before_its_peers_keeps_row_of_zeros

**Found by:** a model testing the fixes to the fit. 0.4.0 has it too.

**How it showed:** A new host whose flows came just before its peers' in an hour kept a row of zeros while a trickle went on.

**Cause:** It is solved while its component is still zero in that hour, and later rounds do not name it. Only a full refresh
mends that, and a trickle started none.

**Fix, test and cost:** See [trickle_keeps_campaign_without_component](trickle_keeps_campaign_without_component.md).

**Still open:** The row is zero until that refresh, which comes after 10 s in a small tensor.
