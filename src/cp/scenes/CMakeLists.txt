tidecp_folder(cp_scenes USES cp_search TEST_USES study TEST_SHARDS 4)
