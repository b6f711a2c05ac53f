tidecp_folder(findings USES networks sealed absl::strings)
