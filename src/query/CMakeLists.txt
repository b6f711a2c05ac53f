tidecp_folder(query USES sealed TEST_USES sim)
