tidecp_folder(consensus USES net TEST_USES sim os)
