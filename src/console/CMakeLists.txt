# Each page, style and script becomes a string in the binary.
file(GLOB files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.html *.css *.js *.svg)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${files})
set(assets "")
foreach(name IN LISTS files)
  file(READ ${name} text)
  string(APPEND assets "Asset{\"${name}\", R\"asset(${text})asset\"},\n")
endforeach()
file(CONFIGURE OUTPUT assets.inc CONTENT "@assets@" @ONLY)

tidecp_folder(console USES base)
target_include_directories(console PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
