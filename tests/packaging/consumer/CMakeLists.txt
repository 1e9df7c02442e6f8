# An outside project. `run` copies the examples beside this file and builds it each way.
cmake_minimum_required(VERSION 3.25)
project(consumer LANGUAGES ${LANGUAGES})

if(GRACETREE_GIT_URL)
  include(FetchContent)
  FetchContent_Declare(gracetree GIT_REPOSITORY ${GRACETREE_GIT_URL} GIT_TAG main)
  FetchContent_MakeAvailable(gracetree)
else()
  find_package(gracetree 0.1 REQUIRED ${COMPONENTS})
endif()

# LIBRARY is the target to link, less its namespace.
if(NOT LIBRARY AND COMPONENTS)
  set(LIBRARY ${COMPONENTS})
elseif(NOT LIBRARY)
  set(LIBRARY gracetree)
endif()
foreach(source IN LISTS SOURCES)
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_compile_options(${name} PRIVATE -Wall -Wextra -Wpedantic -Werror)
  target_link_libraries(${name} PRIVATE gracetree::${LIBRARY})
endforeach()
