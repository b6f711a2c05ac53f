find_package(OpenSSL REQUIRED)
tidecp_folder(access USES base flows absl::strings Boost::json OpenSSL::Crypto TEST_USES sim)
