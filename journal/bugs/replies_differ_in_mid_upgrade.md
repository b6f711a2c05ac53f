# replies_differ_in_mid_upgrade

Found by a model testing the operator's tools. In a cluster of both releases, `findings?hide=` gave other figures at a new node than at an old one, for one version.

- **Cause.** The new release recorded what each source of a distributed scan did, which 0.6.0 does not read.
- **Fix.** Below protocol 7 findings are recorded without that.
- **Test.** `test_hide_gives_one_answer_in_mid_upgrade` in `tests/upgrade/test_previous_protocol.py`, which fails only with the real release.
