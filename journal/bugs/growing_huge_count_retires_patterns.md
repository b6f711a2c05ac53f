# growing_huge_count_retires_patterns

**Found by:** a model testing the fixes to the fit

**Open.** With raw counts at rank 8, 30 counts of 2^32 - 1 in one cell retired five services that the cell does not touch.

**Cause:** Not traced. A challenger that lacks the services probably wins by rounding.

0.4.0 has it too.
