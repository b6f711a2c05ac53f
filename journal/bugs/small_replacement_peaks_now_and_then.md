# small_replacement_peaks_now_and_then

`test_a_small_replacement_is_not_sent_the_rows_of_a_large_one` once failed under heavy load, at 56.3 MB against 56.

- **Cause.** No rows were sent. Sampling the node's memory every 2 ms showed spikes of about 9 MB, one for each 3 MB part of the checkpoint that repairs it. A part was held three times: as a message, as a record and in its block.
  Parts from several nodes are stored together, so the peak depended on how many came at one moment. One gave 45 MB, and two 51.
- **Fix.** A message is freed as it is decoded, and a fragment as it is copied into its block. The test is unchanged.
- **Measured.** Six runs each on a busy machine: peaks of 45.2 to 51.2 thousand KiB before, and 41.8 to 47.0 after. The limit is 57.3. The failure itself did not recur on either build.
