find_package(CURL REQUIRED)
tidecp_folder(web USES os absl::strings Boost::url CURL::libcurl)
