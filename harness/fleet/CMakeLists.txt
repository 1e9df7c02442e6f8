find_package(nlohmann_json REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(gracetree_fleet STATIC ${sources})
gracetree_configure(gracetree_fleet)
target_link_libraries(gracetree_fleet PUBLIC gracetree_workload gracetree_cluster
                                            PRIVATE nlohmann_json::nlohmann_json xxhash)
