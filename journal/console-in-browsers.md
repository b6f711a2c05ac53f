# The console with its certificate checked, and in Firefox

The console's tests ran only in Chromium, which was told to accept any certificate. So nothing showed that a browser accepts what `tidecp keys` makes.

`tests/console/test_console_sign_in.py` imports `ca.pem` into a new profile with `certutil`, and leaves the check on. In Chromium 156 and Firefox ESR 153, it signs in with a wrong and then a named token, writes a note, visits the main pages and signs out. It also shows that both accept a renewed certificate, and refuse another cluster's, which proves that the check is on.

All of that passed at the first run. The only gap was in the manual, which did not say how to make a browser trust the cluster. Safari is untested.

Debian 12 has no geckodriver. Firefox's own protocol, Marionette, is JSON with a length in front, so `tests/support/firefox.py` speaks that. Firefox runs offline and without DNS, which leaves it loopback.

The four cases took 41 s in all on a busy machine, and 16 s side by side. Installing Firefox and `certutil` took 9 s.
