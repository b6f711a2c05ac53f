# One log, any token

## The problem

Sites cannot share a sensor, so 0.8.0 sent under `log.SITE` for a bound token and under `log` for any other. A cursor belongs to its sensor. So the same command with another token sent every log again, with exit 0. With `--site-map`, a further site in the token was enough.

## Options

| Option | Why, or why not |
|---|---|
| Name the sensor after `--site` alone | Every log under `log` would need a migration, and a map has no one site |
| Take whichever sensor exists, and refuse if there are two | A site with one bound and one shared collector works in 0.8.0, and would stop |
| Let the cluster find a log in any sensor | It would tell a customer which logs the others have |
| **Look for each log under all the usual sensors of its sites** | Chosen |

A log that is found goes on under its own producer, so nothing moves. New logs go to the sensor that a bound token has used, if it has [all the run's sites](bugs/shared_token_locks_out_a_collector.md), so that this token can come back. A topic has one sensor, which is the one that has its cursors. If the only sensor that may have the logs is not the token's to use, the run is refused and names it.

The first test of this failed for another cause. A batch with no rows claimed its sensor for the token's first site, so a token for `east` and `north` locked the token for `north` out of `log.north`. Such a batch now names its site, and claims another only for a new sensor.

## Cost and limits

A run with `--site` or `--site-map` lists the sensors once, and asks each further sensor for each log.

- A run with neither flag does not look under `log.SITE`. That is another command, and there may be thousands of those.
- A bound token that has a sensor of its own cannot see a log that was sent for its site under a shared `log` by 0.8.0.
