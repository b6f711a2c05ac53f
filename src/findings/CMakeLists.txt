tidecp_folder(findings USES flows TEST_USES study)
