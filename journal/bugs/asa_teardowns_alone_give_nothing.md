# asa_teardowns_alone_give_nothing

**Found by:** a model testing logs.

**How it showed:** An ASA that logged no `Built` lost all 100 connections that it allowed.

**Cause:** Every teardown was taken for a further record.

**Fix:** A teardown is tied to its `Built` by its id. With none, it counts at its time less its duration, towards the lower port.

**Cost:** A client whose port is below its server's is stored reversed, since a teardown does not say which end began.

**Test:** `cisco asa, with teardowns alone` in `tests/exporters/test_exporter_records.py`.
