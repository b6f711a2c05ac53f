# public_hosts_put_off_a_beacon

**Found by** a review of what bound tokens can do to each other.

**How it showed:** 200 public hosts that the table of networks gave to one site called a server. Another site's public host had a beacon to it, which was not listed after four bins.

**Cause:** a server's callers are compared within circles, one for each `@SITE`. Public hosts have none, so they all shared one circle.

**Fix:** deep surveys look a public caller up in the table, once for each source, and each site's form a circle.

**Cost:** a server that such hosts call is read in each survey that suspects it, as it is for callers with an `@SITE`. That was not measured.

**Test:** `test_a_sites_public_hosts_put_off_no_beacon_of_another`.

**Left:** other sites' public hosts still count among the callers of a moving beacon's address, and of the hosts of a scan with uneven counts.
