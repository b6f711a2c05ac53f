tidecp_folder(simulation USES node sim TEST_SHARDS 8)
