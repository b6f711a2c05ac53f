tidecp_folder(decompose USES query cp_search findings TEST_USES sim)
