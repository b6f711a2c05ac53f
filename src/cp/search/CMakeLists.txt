tidecp_folder(cp_search USES cp_update TEST_USES study net sim TEST_SHARDS 4)
test_nonnegative(cp_search 4)
