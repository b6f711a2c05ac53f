# arrow_null_becomes_another_address

**Found by:** a model testing the clients

**How it showed:** A null in a chunked dictionary array of Arrow was sent as the address of another row.

**Cause:** NumPy gets that value from Arrow, and the client only asked pandas and masked arrays for their gaps.

**Fix:** It asks any column that has `is_null`. Addresses in the `StringDType` of NumPy 2, which raised `TypeError`, are
now read too.

**Test:** `test_a_null_in_an_arrow_column_is_refused`, with a stand-in, since Debian 12 has neither Arrow nor NumPy 2.
Both cases were also run by hand with the real libraries, before and after. The strings have no test in the project.
