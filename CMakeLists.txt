cmake_minimum_required(VERSION 3.25)
project(tidecp VERSION 0.8.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -Wno-sign-compare
                    -Wno-deprecated-declarations -g1 -fno-omit-frame-pointer)
# Sets of labels and packed rows count bits everywhere. Every x86 processor since 2010 can.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  add_compile_options(-mpopcnt)
endif()
add_link_options(-Wl,--as-needed)

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED COMPONENTS context json url)
find_package(absl REQUIRED)
find_package(spdlog REQUIRED)
find_package(GTest REQUIRED)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

enable_testing()
include(cmake/precompiled.cmake)
include(cmake/folder.cmake)

# Each folder under src/ names the libraries that it links in its own CMakeLists.txt.
file(GLOB_RECURSE folders CONFIGURE_DEPENDS src/CMakeLists.txt)
foreach(list IN LISTS folders)
  get_filename_component(folder ${list} DIRECTORY)
  add_subdirectory(${folder})
endforeach()
add_subdirectory(packaging)
