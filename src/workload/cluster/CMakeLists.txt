file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(gracetree_cluster_run STATIC ${sources})
gracetree_configure(gracetree_cluster_run)
target_link_libraries(gracetree_cluster_run PUBLIC gracetree_workload gracetree_cluster
                                            PRIVATE nlohmann_json::nlohmann_json xxhash)
