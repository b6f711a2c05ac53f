# new_host_before_its_peers_keeps_row_of_zeros

**Found by:** a model testing the fixes to the fit

**Open.** A new host whose flows come just before its peers' in an hour keeps a row of zeros until a full refresh.

**Cause:** It is solved while its component is still zero in that hour, and later rounds do not name it.

0.4.0 has it too.
