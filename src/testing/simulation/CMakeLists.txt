tidecp_folder(simulation USES node sim TEST_USES backup_tool generator TEST_SHARDS 8)
