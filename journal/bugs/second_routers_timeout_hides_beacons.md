# second_routers_timeout_hides_beacons

Found by a model that tested 0.8.0. A second router with an idle timeout of 300 s made all 96 calls of a beacon behind the first one unsure, so it was no finding.

- **Cause.** A step was measured from the row above, whichever router's that was. Each return to the busy router passed for a silence.
- **Fix.** [Each device has its own clock](../a-clock-for-each-device.md), and steps are taken from its latest end.
- **Test.** `Untidy/PromiseTest`.
