# full_state_disk_stops_alerts

**Found by:** a model testing the connectors

**Showed:** While the disk of `--state` was full, no event went out, and no alert was renewed.

**Cause:** The position existed only as its file, and the write was repeated for ever.

**Fix:** The position is in memory, also through outages of the cluster. A failed write is logged, and tried again at each poll. A forwarder starts on a full disk too, but still refuses a folder that it may not write.

**Cost:** A restart before there is room repeats events.

**Test:** `test_a_state_folder_without_room_holds_up_no_event` in `tests/alerts/test_delivery.py`. It limits the size of files, which needs no root.
