tidecp_folder(query USES history engine_attempt TEST_USES sim)
