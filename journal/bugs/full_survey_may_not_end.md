# full_survey_may_not_end

Found by a model that ran the feed on 63 machines. No full survey was seen to end, and one of beacons took 1,889 s.

**Causes,** from reading the code:

1. No deep survey started while the feed counted as a backlog, however long that lasted.
2. Each attempt began the rest anew, so a failure or a restart in every 15 minutes put the survey off for ever.
3. Beside large rounds, a survey's helper threads take only idle time, and a heavy feed may leave none.

**Fix.** Workers remember across attempts when the last full survey ended. One starts after twice its rest or 15 minutes, whichever is less, and in a backlog after 15 minutes, but never before its rest. A deep survey that has run for a minute is hurried, as a refresh is behind a closed gate.

**Cost.** A long bulk load pays for a full survey every 15 minutes. That was not measured.

**Not shown.** The run on 63 machines could not be repeated, and one node that was fed for 75 s never showed the bug. The third cause needs a machine that no other program uses, and has no test. A survey still waits while lost files are copied.

**Tests.** `AFeedThatStaysABacklogIsSurveyed` and `FrequentAttemptsDoNotPutOffAFullSurveyForEver`, which both fail without the fix.
