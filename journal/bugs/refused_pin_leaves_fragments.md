# refused_pin_leaves_fragments

**Found by:** a model that read the code of pins

**Cause:** Fragments that no record names are freed by the next checkpoint or attempt. A full cluster may have neither, so each pin that found no room left its fragments on the disks that had some.

**Fix:** Such a write ends with a `Discard` record, as a failed checkpoint does.

**Test:** `Room.APinThatFindsNoneLeavesNoFragments` in `src/testing/simulation/room_test.cc`.

**Cost:** Other writes that are under way start again. No majority had room for them either.
