tidecp_folder(decompose USES query cp_search findings_rules TEST_USES sim)
