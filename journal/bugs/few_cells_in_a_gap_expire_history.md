# few_cells_in_a_gap_expire_history

Found by a model that tested 0.8.0. 32 real bins were deleted after 10 s in place of 128, when a heartbeat of six cells a bin lay between them and misdated rows.

- **Cause.** A light bin counted as traffic if no earlier bin of the window had more. Once the real bins were filed, the gap closed.
- **Fix.** Only ten cells make traffic. See [one-expiry.md](../one-expiry.md).
- **Test.** `TimelyExpiry.NoBinGoesEarlyAndNoneStays`.
