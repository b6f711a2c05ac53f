tidecp_folder(health USES net TEST_USES sim TEST_USES sim)
