tidecp_folder(model USES base tensor partition)
