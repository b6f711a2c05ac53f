# site_map_misses_syslogs_host

Found by a model that tested 0.8.0. JSON in syslog could not be sent with `--site-map`.

- **Cause.** The host was not passed to the parser of JSON.
- **Fix.** It is. The map now tries each of a row's names in turn, so it may also list the host of a firewall that names itself.
- **Test.** `test_any_of_an_exporters_names_finds_its_site`.
