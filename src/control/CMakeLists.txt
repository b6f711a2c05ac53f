tidecp_folder(control USES net TEST_USES $<TARGET_NAME_IF_EXISTS:sim>)
