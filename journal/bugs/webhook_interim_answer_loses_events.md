# webhook_interim_answer_loses_events

**Found by:** a model testing the connectors

**Showed:** After one `102 Processing`, each answer was taken for that of the next event, and an event that got 503 was never repeated.

**Cause:** `Connection` took the first header for the final answer, and kept the connection.

**Fix:** It reads on past every 1xx, for all clients.

**Cost:** None.

**Test:** `test_an_interim_answer_is_not_taken_for_the_final_one` in `tests/alerts/test_delivery.py`
