# Helpers that give every target of the project the same warnings and include paths.

function(gracetree_configure target)
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
  target_compile_options(${target} PRIVATE -Wall -Wextra -Wshadow -Wno-missing-field-initializers
                                           $<$<BOOL:${GRACETREE_WERROR}>:-Werror>)
endfunction()

# gracetree_add_test(NAME SOURCES ... LIBRARIES ... [LABELS ...] [PROCESSORS n])
# A GoogleTest program. PROCESSORS is how many cores each of its cases keeps busy.
function(gracetree_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "PROCESSORS" "SOURCES;LIBRARIES;LABELS")
  if(NOT arg_PROCESSORS)
    set(arg_PROCESSORS 1)
  endif()
  if(NOT arg_LABELS)
    set(arg_LABELS unit)
  endif()
  add_executable(${name} ${arg_SOURCES})
  gracetree_configure(${name})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name} PRIVATE GRACETREE_SOURCE_DIR="${PROJECT_SOURCE_DIR}"
                                             GRACETREE_BINARY_DIR="${PROJECT_BINARY_DIR}")
  target_link_libraries(${name} PRIVATE ${arg_LIBRARIES} GTest::gmock GTest::gtest_main)
  if(GRACETREE_SANITIZE MATCHES address AND CMAKE_CXX_COMPILER_ID STREQUAL Clang
     AND CMAKE_CXX_COMPILER_VERSION VERSION_LESS 18)
    target_sources(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests/asan_fork.cpp)
  endif()
  list(JOIN arg_LABELS "+" label)
  gtest_discover_tests(${name} NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES LABELS ${label} PROCESSORS ${arg_PROCESSORS} TIMEOUT 600)
endfunction()

# Adds every subdirectory of the current one that has a CMakeLists.txt.
function(gracetree_add_subdirectories)
  file(GLOB lists CONFIGURE_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/*/CMakeLists.txt)
  foreach(list IN LISTS lists)
    cmake_path(GET list PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()
