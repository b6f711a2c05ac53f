tidecp_folder(engine_attempt USES cp_search engine_files history intake versions TEST_USES sim)
