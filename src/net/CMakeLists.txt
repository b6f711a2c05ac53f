tidecp_folder(net USES env absl::btree TEST_USES sim)
