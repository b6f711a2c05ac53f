tidecp_folder(history USES intake objects sealed TEST_USES sim)
