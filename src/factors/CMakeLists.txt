tidecp_folder(factors USES base tensor partition)
