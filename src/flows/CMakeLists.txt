tidecp_folder(flows USES base $<TARGET_NAME_IF_EXISTS:tensor>)
