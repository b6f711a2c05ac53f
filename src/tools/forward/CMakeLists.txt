tidecp_folder(forward USES client)
