find_package(OpenSSL REQUIRED)
tidecp_folder(os USES env OpenSSL::SSL)
