# small_untruths_in_replies

**Found by:** models testing the core and the operator's tools

| How it showed | Fix | Test |
|---|---|---|
| Lost rows of `latest` got the final 410, although the next version is whole | 503. A version that is named by its number keeps 410 | `Api.GivesEachFailureItsStatus` |
| A batch with `Content-Range` was stored as if it were whole | 400, as RFC 9110 asks | `test_a_refused_header_stores_nothing` |
| A form sent to `/v1/known-good` got 200 and changed nothing | 400 for a body with no change in the query | `Api.RefusesAChangeOfKnownGoodHostsThatIsInTheBody` |
| `disk_bytes` counted only fragments | It is the count that `--disk-limit-mb` uses, which always had every file | `test_disk_bytes_count_the_whole_folder` |

**Cost:** `disk_bytes`, and the benchmark's bytes a nonzero, are higher by the model, the pinned rows and the control log.
