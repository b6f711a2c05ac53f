tidecp_folder(health USES net TEST_USES sim)
