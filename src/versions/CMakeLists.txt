tidecp_folder(versions USES net factors partition TEST_USES $<TARGET_NAME_IF_EXISTS:sim>)
