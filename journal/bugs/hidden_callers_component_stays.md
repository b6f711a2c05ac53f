# hidden_callers_component_stays

**Found by:** a model trying to break the fixes to findings and the HTTP interface.

**How it showed:** `hide` left the hidden caller's component on a beacon.

**Cause:** The components were copied from the whole finding.

**Fix:** They are dropped if the callers that are left sent under half of its flows.

**Test:** `Survey.HidesTheComponentWithTheCallerThatMadeIt`.

**What is left:** Those callers may have a component, which is then not named.
