# upgrade_ignores_ssl_cert_file

**Found by:** a tester of 0.8.0 against other people's services.

**How it showed:** after the upgrade from 0.7.0, no event reached a receiver whose authority was named by `SSL_CERT_FILE` or `SSL_CERT_DIR`. The forwarder ran on, and warned once a minute.

**Cause:** 0.8.0 moved from Asio to libcurl, which hands OpenSSL the paths that it was built with. Only the `curl` program reads those variables.

**Fix:** `web::Client` passes both on, unless it is given a file. Sign-in uses the same client.

**Test:** `test_a_200_counts_although_tls_then_breaks_off` now trusts its receiver in each of the three ways.
