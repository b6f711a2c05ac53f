tidecp_folder(net USES env)
