find_package(OpenSSL REQUIRED)
find_package(prometheus-cpp CONFIG REQUIRED)
tidecp_folder(serve USES access decompose flows findings_revise findings_patterns networks console oidc os absl::strings absl::flat_hash_set absl::cleanup Boost::json Boost::url OpenSSL::SSL
              prometheus-cpp::core TEST_USES client)
