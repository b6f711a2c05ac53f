# second_resume_jumps_less_than_a_billion

**Found by:** a model testing the fixes to storage

**Open, on purpose.** A resume within 1,000 s of another jumps by less than the billion that 0.4.0 promised. No number is used twice.

The billion cannot stand beside numbers that only rise. Restore a backup, resume, resume again, and restore the same backup a few seconds later. The last resume
knows only the backup and the clock, and must pass the one before it, which is a billion beyond the first. So the numbers would have to gain a billion every few seconds,
and would pass 2^53 within a year or two. A number that falls breaks clients, and a shorter jump does not. See [restores.md](../restores.md#numbers).
