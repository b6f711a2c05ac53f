tidecp_folder(node USES backup decompose engine leader networks TEST_USES sim)
