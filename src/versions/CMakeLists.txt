tidecp_folder(versions USES net model partition TEST_USES $<TARGET_NAME_IF_EXISTS:sim>)
