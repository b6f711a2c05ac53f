tidecp_folder(bench USES client generator)
