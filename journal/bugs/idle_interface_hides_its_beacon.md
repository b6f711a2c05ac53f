# idle_interface_hides_its_beacon

Found by a model that tested 0.8.0. In complete AWS logs, the 48 calls of an otherwise idle instance were all unsure.

- **Cause.** A file extended only the interfaces that had a flow in it, and `NODATA` rows were dropped before they could.
- **Fix.** Devices that have shared a log are extended together, and `NODATA` counts as a sign of life. A file of only such rows is a link in its series.
- **Test.** `test_the_beacon_of_an_idle_interface_counts`, `Untidy/PromiseTest`.
