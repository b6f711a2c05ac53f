# logs_of_the_65th_site_count_twice

Found by a model that tested 0.8.0. The 65th customer that moved from the shared token to a bound one sent its logs again.

- **Cause.** The ledger noted 64 sites for a sensor, so it hid `log` from the later ones.
- **Fix.** At level 9 it notes 4,096, and any further one as unknown, which refuses `log.SITE`. A sensor that overflowed below that level counts as having unknown sites.
- **Test.** `test_the_last_of_many_sites_that_shared_a_sensor_is_refused`.
