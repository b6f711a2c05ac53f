# fast_router_clock_hides_beacons

Found by a model that tested 0.8.0. Two records from a clock that was a day ahead made another router's long UDP flows unsure for that day.

- **Cause.** The jump was one silence for all routers, and only the very next row could withdraw it.
- **Fix.** [Each device has its own clock](../a-clock-for-each-device.md). Records that come back from a jump go on with the stretch that they left.
- **Test.** `Untidy/PromiseTest`.
