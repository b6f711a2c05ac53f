tidecp_folder(cp_update USES cp_solve TEST_USES study net sim TEST_SHARDS 2)
