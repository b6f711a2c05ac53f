# lone_datagram_holds_up_a_pipe

Found by a model that tested 0.8.0. One mDNS datagram held back all later rows of a quiet pipe.

- **Cause.** Its doubt ended only after 256 more rows. Three other doubts had no end by the clock either.
- **Fix.** A quiet of 5 s ends it, and any row's wait ends after 30 s.
- **Test.** `ALoneDatagramBetweenLikePortsDoesNotHoldUpAQuietLog`.
