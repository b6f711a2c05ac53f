tidecp_folder(simulation USES node sim TEST_USES backup_tool TEST_SHARDS 8)
