tidecp_folder(partition USES base TEST_USES tile_study)
