# long_udp_flow_is_reversed

**Found by:** a model trying to break the fixes to `ingest`.

**How it showed:** A lasting UDP flow within one port class had replies stored and requests dropped.

**Cause:** Its direction was forgotten after 30 s, so each pair of records was decided by its order.

**Fix:** A request that was answered keeps its direction while its records are at most 1,900 s apart.

**Test:** `test_a_log_is_read_rightly` in `tests/exporters/test_exporters.py`.

**What is left:** Two peers that call each other in turn on the same ports within that time get one direction, as in 0.4.0.
