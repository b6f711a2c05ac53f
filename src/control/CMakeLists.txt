tidecp_folder(control USES net TEST_USES sim os)
