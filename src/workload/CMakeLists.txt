find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/check_stream.cpp$")  # a library of its own: see checker/
add_library(gracetree_workload STATIC ${sources})
gracetree_configure(gracetree_workload)
target_link_libraries(gracetree_workload PUBLIC fmt::fmt Threads::Threads gracetree_check_stream
                                         PRIVATE nlohmann_json::nlohmann_json tomlplusplus::tomlplusplus)

if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/cluster/CMakeLists.txt)
  add_subdirectory(cluster)
endif()
