tidecp_folder(partition USES base)
