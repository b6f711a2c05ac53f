# upgrade_in_a_pause_stops_expiry

Found by a model that tested 0.8.0. A live feed of 0.7.0 was down for four bins during its upgrade. Nothing expired for the history's whole length.

- **Cause.** The old bins counted as live only if the first check came within two bins of the traffic's end.
- **Fix.** They also do if the cluster is older than that end, and the clocks still have it within the history. 0.7.0 recorded no other time than its founding, so bins that are older than that may be old logs, and wait. The end is taken from the bins, since a shorter history moves the stored one.
- **Test.** `Gap.ALiveFeedThatIsOlderThanTheBookPaysNothingForAnOutage`.
