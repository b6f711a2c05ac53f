# model_tolerances

Found by a model reviewing the tests that changed before 0.6.0. Two tests of the model had become looser.

- **The first version after a failure** was tested with no scans, since a scan can close the gate, and a refresh needs every file. `Sealed.ThatHoldsWhileScansGoOn` has the old bound with the scans going on, in one of six seeds at least.
- **A flush beside rounds** may differ by 0.02 from one before them, where 0.01 was allowed. **Still open:** at 0.01 the test fails, with 0.015 on one member and 0.018 on three.
