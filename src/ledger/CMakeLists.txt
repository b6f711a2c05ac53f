tidecp_folder(ledger USES control log partition versions flows absl::btree)
