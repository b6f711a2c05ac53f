# short_outage_stops_expiry

Found by a model testing the fixes. After two idle hours, a feed at 45% expired nothing for twice the retention. 0.6.0 did not have this bug.

- **Cause.** [A lighter feed](../gaps-and-pressure.md) needed two bins for each that would go, and with each of its bins one more would go.
- **Fix.** It also crosses once it has lasted over twice as long as the gap. A wrong date is far off, so its gap is long.
- **Test.** `Retention.ALighterFeedSoonGoesOnAfterAShortOutage`.
