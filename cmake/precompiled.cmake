# The libraries' headers that most files include, parsed once. The project's own headers stay out,
# so that no edit rebuilds everything.

function(tidecp_precompile name)
  cmake_parse_arguments(arg "" "" "HEADERS;USES" ${ARGN})
  file(CONFIGURE OUTPUT ${name}.cc CONTENT "")
  add_library(${name} OBJECT ${CMAKE_CURRENT_BINARY_DIR}/${name}.cc)
  target_link_libraries(${name} PRIVATE ${arg_USES})
  list(TRANSFORM arg_HEADERS REPLACE "(.+)" "<\\1>")
  target_precompile_headers(${name} PRIVATE ${arg_HEADERS})
  # With a time in it, ccache would take every new copy for another header.
  target_compile_options(${name} PRIVATE "SHELL:-Xclang -fno-pch-timestamp")
endfunction()

set(common_headers
    algorithm array atomic bit chrono cmath condition_variable deque filesystem fstream functional
    future list map memory mutex numeric optional random ranges set span string thread variant vector
    absl/cleanup/cleanup.h absl/container/flat_hash_map.h absl/container/flat_hash_set.h
    absl/functional/function_ref.h boost/pfr/core.hpp fmt/format.h fmt/ranges.h spdlog/spdlog.h)
set(common_libraries Boost::headers Threads::Threads absl::flat_hash_map spdlog::spdlog)

tidecp_precompile(precompiled HEADERS ${common_headers} USES ${common_libraries})
tidecp_precompile(precompiled_for_tests HEADERS ${common_headers} gmock/gmock.h gtest/gtest.h
                  USES ${common_libraries} GTest::gmock)
