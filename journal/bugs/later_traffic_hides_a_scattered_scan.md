# later_traffic_hides_a_scattered_scan

**Found by** a model that compared loads by the hour with whole ones.

**How it showed:** a source tried SSH on 200 scattered hosts, and three hours later sent mail to 1,000 others. Fed by the hour it was listed and stayed so. In one load it was not listed.

**Cause:** scattered probes must be three quarters of what their source does, which was judged only over all stored bins.

**Fix:** a source's fibres are counted by their first bin. Even probes that met the rule at the end of any bin go to the hold, as a sweep does that guesses have made heavy. A port with 64 even probes now makes its source a suspect whatever its share.

**What failed:** at first the earlier bins were judged without the source's port scan. One of 500 victims then became a host scan too, which `BookTest.TellsAtOnceOfOneMoreVictimAmongMany` caught.

**Test:** `test_a_scan_is_listed_though_its_load_has_later_traffic_of_its_source`.

**Left:** uneven probes that later traffic outnumbers are not listed from one load. Fed by the hour, they stay with a client's low score.
