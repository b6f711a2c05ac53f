tidecp_folder(forward USES os client web)
