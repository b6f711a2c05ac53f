# The Debian package, made by `./dev package`.
install(TARGETS tidecp DESTINATION bin)
install(FILES tidecp.service DESTINATION lib/systemd/system)
install(FILES tidecp.env DESTINATION /etc/tidecp)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION share/doc/tidecp)
install(FILES ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION share/doc/tidecp)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The tidecp project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "distributed streaming CP decomposition of network flows")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Keeps a rank-R model of a growing sparse tensor current across a cluster,
and finds scans and beacons in it.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "netbase, passwd")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS tzdata)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
foreach(name conffiles postinst prerm postrm)
  list(APPEND CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/${name})
endforeach()
include(CPack)
