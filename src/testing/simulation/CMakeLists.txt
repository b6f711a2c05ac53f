tidecp_folder(simulation USES node sim)
