tidecp_folder(versions USES fragments factors flows partition TEST_USES $<TARGET_NAME_IF_EXISTS:sim>)
