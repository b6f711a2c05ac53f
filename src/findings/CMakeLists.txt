tidecp_folder(findings USES flows)
