# logs_named_by_address_are_joined

**Found by:** a tester of 0.8.0's clients, with `logs_named_by_address_get_the_next_year`.

**How it showed:** rsyslog names a log for its sender's address. Two firewalls' files passed for rotations of one log. A half line of the first swallowed the second's first row, and later runs refused the first as an edited copy: 119 of 180 rows. With `--year`, the second firewall went on from the first's last date, and its 300 rows were stored a year late.

**Cause:** `without_number` took six digits with dots for a date, and a last `.N` for a rotation's number.

**Fix:** nothing is taken off a name before the end of an IPv4 address in it. Four numbers that follow a further one, as in `2026.10.11.12.30`, are no address.

**Test:** `LogOf.TakesNoPartOfAnAddressForADateOrANumber`, and `test_logs_that_are_named_by_address_are_of_different_devices`, which fails on 0.8.0.

A tester of the fix showed the same with `ip-172-31-10-1.log`, `192_168_10_1.log` and a serial number (`logs_named_by_host_get_the_next_year`). So an address may have dashes or underscores, unless it reads as a date, and a number of nine digits or more must begin as a date or an epoch time does.

**Left:** a serial number of six to eight digits still passes for a rotation's count, which has the same form.
