# The libraries' headers that most files include, parsed once. The project's own headers stay out,
# so that no edit rebuilds everything.
#
# CMake's own precompiled headers hold the path of the build folder, so ccache could share no object
# between checkouts. These are made from the root folder, and are the same bytes in every checkout.

option(TIDECP_PRECOMPILE "Parse the common headers of libraries once" ON)

function(make_precompiled name library_flags)
  string(TOUPPER "${CMAKE_BUILD_TYPE}" type)
  separate_arguments(flags UNIX_COMMAND "${CMAKE_CXX_FLAGS} ${CMAKE_CXX_FLAGS_${type}}")
  get_directory_property(options COMPILE_OPTIONS)
  list(TRANSFORM ARGN PREPEND -include OUTPUT_VARIABLE includes)
  set(file ${PROJECT_BINARY_DIR}/${name}.pch)
  # The compiler needs some file as its input, and it must lie outside the checkout.
  add_custom_command(
    OUTPUT ${file}
    COMMAND ${CMAKE_CXX_COMPILER} ${flags} ${options} -std=c++${CMAKE_CXX_STANDARD}
            "-D$<JOIN:$<TARGET_PROPERTY:spdlog::spdlog,INTERFACE_COMPILE_DEFINITIONS>,;-D>"
            ${library_flags}
            -fpch-instantiate-templates -Xclang -fno-pch-timestamp ${includes}
            -MD -MF ${file}.d -x c++-header ${Boost_INCLUDE_DIRS}/boost/version.hpp -o ${file}
    DEPFILE ${file}.d
    WORKING_DIRECTORY /
    COMMAND_EXPAND_LISTS VERBATIM)
  add_custom_target(${name} DEPENDS ${file})
endfunction()

function(use_precompiled target name)
  if(NOT TIDECP_PRECOMPILE)
    return()
  endif()
  set(file ${PROJECT_BINARY_DIR}/${name}.pch)
  add_dependencies(${target} ${name})
  target_compile_options(${target} PRIVATE "SHELL:-include-pch ${file}")
  get_target_property(sources ${target} SOURCES)
  set_source_files_properties(${sources} PROPERTIES OBJECT_DEPENDS ${file})
endfunction()

set(common_headers
    algorithm array atomic bit chrono cmath condition_variable deque filesystem fstream functional
    future list map memory mutex numeric optional random ranges set span string thread variant vector
    absl/cleanup/cleanup.h absl/container/flat_hash_map.h absl/container/flat_hash_set.h
    absl/functional/function_ref.h boost/pfr/core.hpp fmt/format.h fmt/ranges.h spdlog/spdlog.h)
make_precompiled(common "" ${common_headers})
make_precompiled(common_of_tests -DGTEST_HAS_PTHREAD=1 ${common_headers} gmock/gmock.h gtest/gtest.h)
