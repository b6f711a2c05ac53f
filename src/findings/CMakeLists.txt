tidecp_folder(findings USES sealed absl::strings)
