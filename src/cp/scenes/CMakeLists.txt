tidecp_folder(cp_scenes USES cp_search TEST_USES study TEST_SHARDS 4)
test_nonnegative(cp_scenes 4)
