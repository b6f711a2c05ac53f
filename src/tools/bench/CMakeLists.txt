tidecp_folder(bench USES partition client generator)
