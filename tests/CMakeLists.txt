find_package(GTest REQUIRED GLOBAL)
include(GoogleTest)

# Every directory with a CMakeLists.txt, at any depth, but for the outside project of the packaging tests.
file(GLOB_RECURSE lists CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} CMakeLists.txt)
list(FILTER lists EXCLUDE REGEX "^CMakeLists.txt$|packaging/")
list(TRANSFORM lists REPLACE "/CMakeLists.txt$" "")
list(SORT lists)
foreach(directory IN LISTS lists)
  add_subdirectory(${directory})
endforeach()
