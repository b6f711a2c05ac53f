# site_map_misses_filebeat_exporter

Found by a model that tested 0.8.0. With `observer.ip` as a list, every customer's rows went to the site of `*`.

- **Cause.** The list's text was looked up as a name.
- **Fix.** The map looks up each member, and an address with its port taken off. The text itself is still what cursors hash.
- **Test.** `test_any_of_an_exporters_names_finds_its_site`.
