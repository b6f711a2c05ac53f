# endless_header_kills_node

**Found by:** a model testing bad input and the guards

**How it showed:** One request with no token sent 389 MiB of header, and got no 431.

**Cause:** Beast applies its limit to the input of one call, and consumes finished fields in between.

**Fix:** `Message::parse` adds up what the header has used. Fields are limited to 256, trailers included.

**Test:** `tests/access/test_guards.py`, `test_a_header_is_limited_wherever_the_reads_end` and
`test_the_fields_of_a_header_and_of_a_trailer_are_limited`.
