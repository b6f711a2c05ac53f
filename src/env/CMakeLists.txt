tidecp_folder(env USES base)
